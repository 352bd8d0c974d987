# Covered by: recovery_fails_while_the_only_group_with_a_transfer_is_unavailable
"""`cluster recover` exits with 0 without a repair if the only remaining record of a transfer is in an unavailable group.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Pay 100 from group 0 to `shop` in group 1, as the first transfer ever.
2. Rack a loses its disks. Start all nodes.
3. Kill nodes 2 and 3. --control omits this. Recover group 0 from node 1, and start all nodes.

After the payments without rack b, all groups but group 0 catch up.

Expected: `cluster recover` fails, or the trial balance is 0. Duration: about 50 s.
"""

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")

with LedgerCluster(2) as cluster:
    with stop_rack_b(cluster):
        cluster.send_transfer(b"order-1", BANK, SHOP, 100)
        assert cluster.get_balance(SHOP) == 100, "the credit is not applied"
    cluster.lose_rack_a()
    assert wait_until(lambda: cluster.count_paired_groups() == 1, 30), "group 1 is not paired after 30 s"
    stopped_node_ids = () if IS_CONTROL else (2, 3)
    for node_id in stopped_node_ids:
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
    exit_status = cluster.recover_group_0(stopped_node_ids).returncode
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    trial_balance = cluster.get_trial_balance()

report_result(
    "`cluster recover` fails, or the trial balance is 0",
    f"`cluster recover` exits with {exit_status}, and the trial balance is {trial_balance}",
    trial_balance == 0 or (exit_status != 0 and not IS_CONTROL),
)
