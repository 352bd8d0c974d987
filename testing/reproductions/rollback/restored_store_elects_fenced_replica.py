# Covered by: nodes_that_start_on_a_restarted_store_wait_for_each_other
"""A store that is restored from a backup without a fence elects the fenced replica, and two writes get one offset.

Steps:
1. Start 2 nodes with 1 group on etcd. Back up etcd, and kill node 1. With --control, the backup follows step 2.
2. Node 0 fences node 1, and acknowledges a payment. It is killed 5 s later, with its disk intact.
3. Restore etcd, start node 1, and send it a payment.

Expected: node 1 refuses the payment, or its balance includes that of step 2.
Duration: about 30 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_etcd()
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.append_payment(0, 1, min_copies=2)
    with cluster.pause_processes("node-0"):
        cluster.stop_process("node-1")
        cluster.save_snapshots("etcd")
    first_reply = cluster.append_payment(0, 100)
    time.sleep(5)
    cluster.stop_process("node-0")
    if IS_CONTROL:
        cluster.save_snapshots("etcd")
    cluster.stop_process("etcd")
    cluster.restore_snapshots("etcd")
    cluster.start_etcd()
    cluster.start_node(1)
    reply = cluster.try_payment(1, 10, 15)

report_result(
    "an error, or balance 111",
    f"balance {reply.balances[0]} at offset {reply.first_offset}, after balance 101 at offset {first_reply.first_offset}"
    if reply
    else "an error",
    not reply or reply.balances[0] == 111,
)
