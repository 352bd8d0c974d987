# Covered by: planned_restart_of_a_survivor_does_not_need_its_holder
"""A survivor that was stopped gracefully resumes without its holder and its peer, also after a reboot.

Steps, on 4 nodes with 1 group and default settings:
1. Kill node 1. Node 0 acknowledges a payment alone, with a tail on node 2.
2. Stop node 0 with SIGTERM, and delete its restart marker. Kill node 2. Start node 0. --control also starts node 2.

Expected: the group resumes with the payment. Duration: about 20 s.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    balance = cluster.append_payment(0, 100).balances[0]
    cluster.processes["node-0"].terminate()
    cluster.processes["node-0"].wait(30)
    cluster.stop_process("node-0", delete_marker=True)
    cluster.stop_process("node-2")
    for node_id in (0, 2) if IS_CONTROL else (0,):
        cluster.start_node(node_id)
    state = cluster.read_balance(0, 30)

report_result(f"(generation, balance) is (1, {balance})", state, state == (1, balance))
