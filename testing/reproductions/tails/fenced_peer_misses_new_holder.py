# Covered by: peer_without_a_link_to_the_other_rack_finds_the_new_holder
"""With `shard.tail_takeover`, a fenced peer keeps waiting for a former holder, although the new one has a complete tail.

Steps, on 6 nodes with 1 group and `shard.tail_takeover=true`:
1. Cut node 1 off from all other nodes. Node 0 acknowledges a payment with a tail, and node 1 reads that fence.
2. Kill the holder, unless --control is set. Node 0 acknowledges a payment with a tail on the next holder.
3. Kill node 0, and end the cut.

Expected: node 1 takes over with both payments within 30 s. Duration: about 45 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster, create_cut_rule
from support import report_result, wait_until

with FaultCluster(6, ["--set", "shard.tail_takeover=true"]) as cluster:

    def pay_with_tail():
        assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
        return cluster.append_payment(0, 100).balances[0]

    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    pay_with_tail()
    cluster.set_cuts(1, peers=True)
    for node_id in (0, 2, 4):
        cluster.set_faults(node_id, {"links": [create_cut_rule([cluster.get_peer_address(1), cluster.endpoints[1]])]})
    cluster.start_node(1)
    time.sleep(5)
    if not IS_CONTROL:
        cluster.stop_process(f"node-{cluster.get_status()['single_copy_groups'][0]['holder_node_id']}")
    balance = pay_with_tail()
    time.sleep(1)
    cluster.stop_process("node-0")
    for node_id in (1, 2, 4):
        cluster.set_faults(node_id, {})
    state = cluster.read_balance(1, 30)
    cluster.run_cluster_command("status", check=False)

report_result(f"(generation, balance) is (1, {balance})", state, state == (1, balance))
