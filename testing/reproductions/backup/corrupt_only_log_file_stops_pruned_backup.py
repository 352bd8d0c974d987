# Smoke test: no Rust test prunes a backup up to its last log file.
"""A corrupt last log file still stops `backup run` if `prune` has deleted the file before it.

Steps, on 2 nodes with default settings:
1. Twice: write a key, back it up, trim it, and run the backup with a new base.
2. Prune the backup before its latest snapshot, which leaves one log file. --control does not prune.
3. Flip one bit of the last log file, append a record, and run the backup again.

Expected: that run succeeds. Duration: about 20 s.
"""

import time

from backup_support import BackupCluster, list_restorable_times
from command_support import run_twinlog, summarize_output
from rollback_support import flip_bit
from support import IS_CONTROL, report_result

with BackupCluster() as cluster:
    url = cluster.directory / "backup"
    for offset in range(2):
        cluster.append_records(0, [{"key": b"alice", "value": b"1"}])
        cluster.run_backup_once(url)
        cluster.trim_group(0, offset + 1)
        time.sleep(3)
        cluster.run_backup_once(url, "--base-interval", "1s")
    if not IS_CONTROL:
        run_twinlog("backup", "prune", "--from", url, "--before", list_restorable_times(url)[-1][1], check=True)
    flip_bit(max(url.glob("log/0000/*.parquet")), 20)
    cluster.append_records(0, [{"key": b"alice", "value": b"2"}])
    result = run_twinlog("backup", "run", "--once", "--timeout", "5s", "--to", url, cluster=cluster)

report_result("exit status 0", summarize_output(result, 400), result.returncode == 0)
