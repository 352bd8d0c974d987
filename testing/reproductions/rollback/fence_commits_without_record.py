"""The writes that a fence commits get no node record, so a snapshot with its restart marker loses them silently.

The store is etcd, with default settings. Both nodes reach it throughout, with a round trip of 50 ms.

Steps:
1. Start 2 nodes with 1 group. Just after a node record, take a snapshot of the directory and the marker of node 0.
2. Node 1 hangs. Node 0 logs a payment as a pair, fences node 1, and acknowledges it on one copy.
   With --control, a payment of 0 causes the fence, so that the payment is logged in the solo epoch.
3. Kill both nodes. Restore the snapshot with its marker, as reverted_solo_disk_wins_vote does.
4. Start both nodes, send a payment of 0, and compare its balance.

Expected: the acknowledged balance, or an error.
Duration: about 25 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

STORE_DELAYS = {"outbound": {"delay_ms": 25}, "inbound": {"delay_ms": 25}}

with FaultCluster() as cluster:
    cluster.start_etcd()
    for node_id in range(2):
        cluster.set_faults(node_id, {"links": [{"remotes": [f"{cluster.host}:{cluster.ETCD_PORT}"], **STORE_DELAYS}]})
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.append_payment(0, 1)
    time.sleep(2)
    cluster.wait_for_next_record(0)
    cluster.save_snapshots("node-0")
    with cluster.pause_processes("node-1"):
        if IS_CONTROL:
            cluster.append_payment(0, 0)
        reply = cluster.append_payment(0, 100)
        cluster.stop_process("node-0")
        cluster.stop_process("node-1")
    assert reply.copies == 1, f"the payment has copies={reply.copies}, expected 1"
    cluster.restore_memory_image("node-0")
    cluster.start_node(1)
    cluster.start_node(0)
    later_reply = cluster.try_payment(0, 0, 8)
    time.sleep(4)
    print(f"4 s later: paired {cluster.wait_until_paired(1)}, (generation, balance) {cluster.read_balance(0, 1)}")
    cluster.print_log_lines("another copy|old")

report_result(
    f"balance {reply.balances[0]} or an error",
    f"balance {later_reply.balances[0]} at offset {later_reply.first_offset}" if later_reply else "an error",
    not later_reply or later_reply.balances[0] == reply.balances[0],
)
