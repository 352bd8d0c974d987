# Expected failure: only the file that the head names is skipped (journal/bugs/backup/corrupt-last-file-stops-backup-run.md).
"""No `backup run` continues after a corrupt last log file that the head does not name yet.

Steps, on 2 nodes with 1 group and default settings:
1. Write a key and run the backup, three times.
2. Put back head.json from before the third run. That is the state after a kill between the file and the head. --control omits this.
3. Flip one bit of the last log file, and run the backup.

Expected: the run copies the group again and succeeds (docs/reference/backup.md#failures). Duration: about 10 s.
"""

from backup_support import BackupCluster
from command_support import run_twinlog
from rollback_support import flip_bit
from support import IS_CONTROL, report_result

with BackupCluster() as cluster:
    url = cluster.directory / "backup"
    head_path, heads = url / "log/0000/head.json", []
    for number in range(3):
        cluster.append_records(0, [{"key": b"key", "value": b"%d" % number}])
        cluster.run_backup_once(url)
        heads.append(head_path.read_bytes())
    if not IS_CONTROL:
        head_path.write_bytes(heads[-2])
    flip_bit(max(url.glob("log/0000/*.parquet")), 20)
    arguments = ["backup", "run", "--once", "--to", url, "--timeout", "5s", "--dir", cluster.directory]
    result = run_twinlog(*arguments, check=False)

report_result("exit status 0", f"exit status {result.returncode}: {result.stderr[-200:]}", result.returncode == 0)
