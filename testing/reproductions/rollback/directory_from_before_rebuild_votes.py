"""An outdated directory from before `rebuild-store` skips the startup check, and acknowledged writes vanish.

The store is healthy from step 2 on. Both nodes reach it throughout, in step 4 with a round trip of 1.2 s.

Steps:
1. Start 2 nodes with 1 group. Copy the directory and the restart marker of node 0, as a change of data_dir leaves them.
2. Empty the store, and run `cluster rebuild-store`. With --control, this step precedes the copy.
3. Kill node 1. Node 0 acknowledges a payment on one copy, and is killed 3 s later.
4. Start node 1, and node 0 on the copy. Send a payment of 0.

Expected: the acknowledged balance, or an error.
Duration: about 35 s.
"""

import shutil
import time

from rollback_support import IS_CONTROL, WITNESS_NAMES, FaultCluster
from support import report_result

STORE_DELAYS = {"outbound": {"delay_ms": 600}, "inbound": {"delay_ms": 600}}


def rebuild_store(cluster):
    for name in WITNESS_NAMES:
        cluster.stop_process(name, delete_marker=True)
        shutil.rmtree(cluster.directory / name)
    for index in range(3):
        cluster.start_witness(index)
    time.sleep(3)
    cluster.run_cluster_command("rebuild-store")
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after rebuild-store"
    time.sleep(3)


with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1)
    if IS_CONTROL:
        rebuild_store(cluster)
    cluster.save_snapshots("node-0")
    if not IS_CONTROL:
        rebuild_store(cluster)
    assert cluster.count_store_loss_reports() == 0, "a node still reports a lost store"

    cluster.stop_process("node-1")
    reply = cluster.append_payment(0, 100)
    time.sleep(3)
    cluster.stop_process("node-0")
    for node_id in range(2):
        cluster.set_faults(node_id, {"links": [{"remotes": cluster.witness_addresses, **STORE_DELAYS}]})
    cluster.restore_memory_image("node-0")
    cluster.start_node(0)
    cluster.start_node(1)
    later_reply = cluster.try_payment(1, 0, 12)
    time.sleep(4)
    print(f"4 s later: paired {cluster.wait_until_paired(1)}, (generation, balance) {cluster.read_balance(1, 1)}")
    cluster.print_log_lines("another copy|store is (lost|usable)")

report_result(
    f"balance {reply.balances[0]} or an error",
    f"balance {later_reply.balances[0]} at offset {later_reply.first_offset}" if later_reply else "an error",
    not later_reply or later_reply.balances[0] == reply.balances[0],
)
