# Covered by: backup_continues_after_a_corrupt_last_log_file
"""After the corruption of its last file, a backup stores nothing more until that file is repaired.

Steps:
1. Append a record, and run `backup run --once`. Flip one bit of the last log file. --control leaves it intact.
2. Append another record, and run the backup again.

Expected: the second run succeeds. Duration: about 10 s.
"""

from backup_support import BackupCluster
from command_support import run_twinlog, summarize_output
from rollback_support import flip_bit
from support import IS_CONTROL, report_result

with BackupCluster() as cluster:
    url = cluster.directory / "backup"
    cluster.append_records(0, [{"value": b"first"}])
    cluster.run_backup_once(url)
    if not IS_CONTROL:
        flip_bit(max(url.glob("log/0000/*.parquet")), 20)
    cluster.append_records(0, [{"value": b"second"}])
    result = run_twinlog("backup", "run", "--once", "--timeout", "5s", "--to", url, cluster=cluster)

report_result("exit status 0", summarize_output(result), result.returncode == 0)
