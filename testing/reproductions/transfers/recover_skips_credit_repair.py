# Covered by: recovery_fails_until_its_repair_succeeds_and_a_repeated_one_resumes_that
"""`cluster recover` exits with 0 without its repair while an unrelated group has no leader, and nothing runs the repair later.

Steps, on 6 nodes with default settings. Group N is on nodes 2N and 2N + 1:
1. Stop rack b. Pay 100 from group 0 to `shop` in group 1.
2. Rack a loses its disks. Start all nodes.
3. Kill nodes 4 and 5 of group 2, which has no transfer. --control omits this. Recover group 0 from node 1.
4. Start nodes 4 and 5. Group 2 resumes by itself. Wait for 20 s.

After the payments without rack b, all groups but group 0 catch up.

Expected: `cluster recover` fails, or the trial balance is 0. Duration: about 55 s.
"""

from ledger_support import NO_MINIMUM, FundedLedgerCluster, stop_rack_b
from support import IS_CONTROL, log_pb2, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")

with FundedLedgerCluster(3) as cluster:
    with stop_rack_b(cluster):
        reply = cluster.send_transfer(b"order-1", BANK, SHOP, 100, NO_MINIMUM)
        print(f"payment: tail_protected={reply.tail_protected}, {log_pb2.CreditState.Name(reply.credit_states[0])}")
    cluster.lose_rack_a()
    assert wait_until(lambda: cluster.count_paired_groups() == 2, 30), "groups 1 and 2 are not paired after 30 s"
    stopped_node_ids = () if IS_CONTROL else (4, 5)
    for node_id in stopped_node_ids:
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
    result = cluster.recover_group_0(stopped_node_ids)
    exit_status = result.returncode
    assert "recovered 1 groups" in result.stdout, "the command has not recovered group 0"
    assert exit_status == 0 or "no channel was compared" in result.stderr, "the command has failed for another cause"
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    wait_until(lambda: cluster.get_trial_balance() == 0, 20, 1)
    trial_balance, shop_balance = cluster.get_trial_balance(), cluster.get_balance(SHOP)

report_result(
    "`cluster recover` fails, or the trial balance is 0",
    f"`cluster recover` exits with {exit_status}; with all groups paired, the trial balance is {trial_balance}, "
    f"and the shop has {shop_balance}",
    trial_balance == 0 or (exit_status != 0 and not IS_CONTROL),
)
