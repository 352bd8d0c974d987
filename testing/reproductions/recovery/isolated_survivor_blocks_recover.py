# Covered by: idle_survivor_without_the_store_is_unavailable_and_blocks_no_takeover
"""A survivor that reaches neither a node nor the witness serves nothing, and still makes `cluster recover` refuse.

Steps, on 4 nodes with 1 group and default settings:
1. Kill node 1. Node 0 acknowledges a payment with a tail on node 2.
2. Cut node 0 off from all nodes and the witness, but not from the operator. --control kills it instead. Start node 1.
3. After 12 s, run `cluster recover --keep-node 1`, which loses no write.

Expected: the command succeeds, and node 1 has the payment. Duration: about 25 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until

with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.stop_process("node-1")
    assert wait_until(lambda: cluster.append_payment(0, 1).tail_protected, 20), "no payment is protected after 20 s"
    balance = cluster.append_payment(0, 100).balances[0]
    if IS_CONTROL:
        cluster.stop_process("node-0")
    else:
        cluster.set_cuts(0, peers=True, witness=True)
        rule = {
            "remotes": [cluster.get_peer_address(0), cluster.endpoints[0]],
            "outbound": {"cut": True},
            "inbound": {"cut": True},
        }
        for node_id in (1, 2, 3):
            cluster.set_faults(node_id, {"links": [rule]})
    cluster.start_node(1)
    time.sleep(12)
    assert isinstance(cluster.read_balance(0, 1, no_forward=True), str), "node 0 still serves reads"
    cluster.run_cluster_command("status", check=False)
    result = cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 1, check=False)
    state = cluster.read_balance(1, 5, no_forward=True)

report_result(
    f"exit status 0, and (generation, balance) is (1, {balance})",
    f"exit status {result.returncode}: {result.stderr[-200:] if result.returncode else state}",
    state == (1, balance),
)
