# Covered by: rejected_restore_leaves_the_cluster_unchanged
"""A restore must reject an --until that is a year before the backed-up cluster existed.

1. Deposit 100 for alice, and back the cluster up.
2. Restore into a new cluster with --until at the current time, but with the previous year.
3. Restore again with the correct time.

Expected: step 2 fails and leaves the cluster empty, so that step 3 restores the balance. --control leaves out step 2.
"""

import sys
from datetime import UTC, datetime, timedelta

from support import LocalCluster, report_result
from command_support import deposit_money, run_twinlog

with LocalCluster() as source, LocalCluster() as target:
    backup_directory = source.directory / "backup"
    deposit_money(source, "deposit-1")
    source.run_command("backup", "run", "--to", backup_directory, "--once")
    first_outcome = "no restore with --until"
    if "--control" not in sys.argv:
        until = (datetime.now(UTC) - timedelta(days=365)).strftime("%Y-%m-%dT%H:%M:%SZ")
        result = run_twinlog("backup", "restore", "--from", backup_directory, "--until", until, cluster=target)
        first_outcome = f"--until {until}: exit status {result.returncode}, {result.stdout[:34]!r}"
    second_status = run_twinlog("backup", "restore", "--from", backup_directory, cluster=target).returncode
    balance = run_twinlog("get", "alice", cluster=target).stdout.strip() or "absent"

report_result(
    "the restore to the latest snapshot succeeds, and alice has 100",
    f"{first_outcome}; the next restore has exit status {second_status}, and alice is {balance}",
    second_status == 0 and balance == "100",
)
