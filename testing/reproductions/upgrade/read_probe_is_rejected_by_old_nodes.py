# Covered by: probe_says_whether_only_reads_wait
"""A new Rust client that only reads stays at an isolated leader, because a node of 0.5.0 rejects `for_reads` in its probe.

Steps, on 2 nodes with 1 group and default settings:
1. Start the cluster with $TWINLOG_0_5. Restart node 0 with the new release. --control starts both with the new release.
2. Cut node 0, the leader, off from its peer and the witness. Node 1 takes over, and acknowledges a payment.
3. Run `twinlog get` of the new release with both endpoints.

Expected: it prints the balance. Duration: about 15 s.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import TWINLOG, find_binary, report_result

with FaultCluster(binary=TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_led_by_node_0()
    cluster.processes["node-0"].terminate()
    cluster.processes["node-0"].wait(30)
    cluster.binaries["node-0"] = TWINLOG
    cluster.start_node(0)
    assert cluster.wait_until_paired(30), "the group is not paired after the restart of node 0"
    cluster.wait_until_leading(0)
    cluster.set_cuts(0, peers=True, witness=True)
    cluster.set_cuts(1, peers=True)
    balance = cluster.append_payment(1, 100).balances[0]
    result = cluster.run_command("get", "alice", "--group", 0, binary=TWINLOG)

report_result(f"the balance {balance}", result.stdout + result.stderr, result.stdout.strip() == str(balance))
