# Covered by: backup_run_fails_while_its_latest_snapshot_lacks_a_file
"""`backup run --once` must not report a restorable snapshot while a file that the snapshot needs is missing.

1. Deposit and run `backup run --once`, twice.
2. Delete the first log file, as an expiry rule of the store or an incomplete copy of the directory does.
3. Deposit, run `backup run --once`, and restore into a new cluster.

Expected: the last run fails, does not claim that the backup can restore, or the restore succeeds. --control deletes no file.
"""

import sys

from support import LocalCluster, report_result
from command_support import deposit_money, run_twinlog

with LocalCluster() as source, LocalCluster() as target:
    backup_directory = source.directory / "backup"
    for index in range(2):
        deposit_money(source, f"deposit-{index}")
        source.run_command("backup", "run", "--to", backup_directory, "--once")
    if "--control" not in sys.argv:
        min(backup_directory.glob("log/*/*.parquet")).unlink()
    deposit_money(source, "deposit-2")
    run_result = run_twinlog("backup", "run", "--to", backup_directory, "--once", "--timeout", "5s", cluster=source)
    restore_result = run_twinlog("backup", "restore", "--from", backup_directory, cluster=target)

claims_snapshot = run_result.returncode == 0 and "can restore" in run_result.stdout
report_result(
    "a claim of a restorable snapshot only if the restore succeeds",
    f"backup run: exit status {run_result.returncode}, {run_result.stdout[:95]!r}; "
    f"restore: exit status {restore_result.returncode}, {restore_result.stderr[-60:]!r}",
    not claims_snapshot or restore_result.returncode == 0,
)
