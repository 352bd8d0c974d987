# Covered by: nodes_that_start_on_a_restarted_store_wait_for_each_other
"""A store that is restored from a backup without a fence elects the fenced replica, and two writes get one offset.

Steps:
1. Start 2 nodes with 1 group on etcd. Back up etcd, and kill node 1. With --control, the backup follows step 2.
2. Node 0 fences node 1, and acknowledges a payment. It is killed 5 s later, with its disk intact.
3. Restore etcd, start node 1, and send it a payment.

--running-node cuts node 1 off instead of killing it. --outdated-attester adds 2 nodes, which stop and start with node 1.
--minio uses MinIO instead of etcd.

Expected: node 1 refuses the payment, or its balance includes that of step 2.
Duration: about 30 s.
"""

import sys
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

IS_NODE_RUNNING = "--running-node" in sys.argv
STORE_NAME = "minio" if "--minio" in sys.argv else "etcd"
NODE_COUNT = 4 if "--outdated-attester" in sys.argv else 2

with FaultCluster(NODE_COUNT) as cluster:
    start_store = cluster.start_minio if STORE_NAME == "minio" else cluster.start_etcd
    start_store()
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.append_payment(0, 1, min_copies=2)
    stopped_node_ids = () if IS_NODE_RUNNING else range(1, NODE_COUNT)
    if IS_NODE_RUNNING:
        cluster.witness_addresses = [f"{cluster.host}:{cluster.ETCD_PORT}"]
        cluster.set_cuts(1, peers=True, witness=True)
        cluster.set_cuts(0, peers=True)
    with cluster.pause_processes("node-0"):
        for node_id in stopped_node_ids:
            cluster.stop_process(f"node-{node_id}")
        cluster.save_snapshots(STORE_NAME)
    first_reply = cluster.append_payment(0, 100)
    time.sleep(5)
    cluster.stop_process("node-0")
    if IS_CONTROL:
        cluster.save_snapshots(STORE_NAME)
    cluster.stop_process(STORE_NAME)
    cluster.restore_snapshots(STORE_NAME)
    start_store()
    if IS_NODE_RUNNING:
        cluster.set_cuts(1)
    for node_id in stopped_node_ids:
        cluster.start_node(node_id)
    reply = cluster.try_payment(1, 10, 15)

report_result(
    "an error, or balance 111",
    f"balance {reply.balances[0]} at offset {reply.first_offset}, after balance 101 at offset {first_reply.first_offset}"
    if reply
    else "an error",
    not reply or reply.balances[0] == 111,
)
