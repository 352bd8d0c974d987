# Covered by: missing_access_list_is_rejected_with_its_commands
"""A restore with TLS succeeds although the new cluster lacks access lists, so restricted names get all rights of their role.

1. Grant `points` a prefix, and back up. Then grant `reports` a prefix, and back up again without a write in between.
2. In the new cluster, grant `points` a wrong prefix, and remove that list with `cluster access reset`.
3. Restore.

Expected: the restore fails, and prints the commands for both names.
--control appends a record before the second backup, and omits step 2.
"""

import sys

from backup_support import BackupCluster, create_restore_target
from support import report_result

IS_CONTROL = "--control" in sys.argv
APPEND = ["append", "--group", 0, "--key", "alice", "--add", 5]

with BackupCluster(up_flags=["--tls"]) as source, create_restore_target(1, up_flags=["--tls"]) as target:
    url = source.directory / "backup"
    source.run_command("cluster", "access", "grant", "points", "credit,read", "--prefix", "loyalty/")
    source.run_command(*APPEND)
    for _ in range(3):  # The commit of the backup's cursor is a change that the next run copies.
        source.run_backup_once(url)
    source.run_command("cluster", "access", "grant", "reports", "read", "--prefix", "summary/")
    if IS_CONTROL:
        source.run_command(*APPEND)
    else:
        target.run_command("cluster", "access", "grant", "points", "read", "--prefix", "wrong/")
        target.run_command("cluster", "access", "reset", "points")
    source.run_backup_once(url)
    result = target.restore_backup(url, check=False)
    assert result.returncode == 0 or "lacks access lists" in result.stderr, f"the restore failed: {result.stderr}"
    omitted_names = [name for name in ("points", "reports") if name not in result.stderr]
    report_result(
        "exit status 1, and commands for both names",
        f"exit status {result.returncode}, no command for {omitted_names}, and the new cluster prints: "
        + target.run_command("cluster", "access", "list"),
        not omitted_names,
    )
