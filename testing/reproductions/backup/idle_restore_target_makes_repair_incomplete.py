# Covered by: times_of_the_new_cluster_do_not_date_the_restored_commands
"""The repair at the end of a restore is incomplete if the new cluster has run for a few seconds before the restore.

Steps, on 4 nodes of $TWINLOG_0_5 with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Pay 1 from group 0 to group 1, take a backup, and trim both groups to their ends. Seal both a second later.
2. Stop rack b. Pay 100 more. Rack a loses its disks.
3. Recover group 0 with --skip-repair, and continue the backup. `credits repair` then succeeds in this cluster.
4. Create a cluster of this release with --for-restore, wait 12 s, and restore the backup. --control does not wait.

After the payments without rack b, all groups but group 0 catch up.

Expected: exit status 0, and a trial balance of 0. Duration: about 45 s.
"""

import time

from backup_support import create_restore_target
from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, find_binary, get_unix_ms, log_pb2, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")

source = LedgerCluster(2)
source.binary = find_binary("TWINLOG_0_5")
with source:
    url = source.directory / "backup"
    single_run = ["backup", "run", "--once", "--to", url]
    source.send_transfer(b"order-1", BANK, SHOP, 1)
    time.sleep(2)  # The source settles the credit.
    source.run_command(*single_run)
    for group in range(2):
        source.trim_to_end(group)
    source.run_command(*single_run)
    time.sleep(1)
    for group in range(2):
        source.call_with_retries("Seal", log_pb2.SealRequest(group=group, logical_time=get_unix_ms()))
    time.sleep(1)
    with stop_rack_b(source):
        source.send_transfer(b"order-2", BANK, SHOP, 100)
    time.sleep(2)
    source.lose_rack_a()
    source.run_command("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss", "--skip-repair")
    source.wait_until_paired()
    source.put_key(0, b"receipt")
    source.run_command(*single_run)
    assert "1 credits were reversed" in source.run_command("credits", "repair"), "the original has reversed no credit"

    with create_restore_target(2) as target:
        time.sleep(0 if IS_CONTROL else 12)
        result = target.restore_backup(url, check=False)
        print(result.stdout + result.stderr, end="")
        trial_balance = int(target.run_command("scan", "--all", "--summary").split()[-1])

report_result(
    "exit status 0, and a trial balance of 0",
    f"exit status {result.returncode}, and a trial balance of {trial_balance}",
    (result.returncode, trial_balance) == (0, 0),
)
