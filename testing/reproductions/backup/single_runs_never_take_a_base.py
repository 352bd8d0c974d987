# Covered by: single_run_stores_a_periodic_base_that_takes_longer_than_its_log
"""Scheduled runs with `--once` never store a periodic base, so `prune` deletes nothing.

1. Append 450,000 keys, and back up. Trim the first record, which starts a checkpoint.
2. Every second, append one record and run `twinlog backup run --once --base-interval 1s`, 8 times.
3. Prune up to the latest snapshot.

Expected: the backup has a base, and `prune` deletes files. --control replaces step 2 by one continuous run.
"""

import contextlib
import json
import sys
import time
from datetime import datetime, UTC

from backup_support import BackupCluster
from command_support import run_twinlog
from support import load_keys, log_pb2, report_result

IS_CONTROL = "--control" in sys.argv
RUN_COUNT = 8
BASE_FLAGS = ["--base-interval", "1s"]

with BackupCluster() as cluster:
    url = cluster.directory / "backup"
    load_keys(cluster.endpoints[0], 450_000, 100)
    cluster.run_backup_once(url)
    cluster.trim_group(0, 1)
    time.sleep(5)
    continuous_run = cluster.run_backup_process(url, "--interval", "1s", "--log-level", "error", *BASE_FLAGS)
    with continuous_run if IS_CONTROL else contextlib.nullcontext():
        for _ in range(RUN_COUNT):
            cluster.append_records(0, [log_pb2.NewRecord(key=b"alice", add=log_pb2.BalanceChange(delta=1))])
            if not IS_CONTROL:
                cluster.run_backup_once(url, *BASE_FLAGS)
            time.sleep(1)
    snapshot_time = datetime.fromtimestamp(cluster.run_backup_once(url)["restorable_time"] // 1000, UTC)
    base_file_count = len(list(url.glob("base/*/*.parquet")))
    result = run_twinlog(
        "backup", "prune", "--from", url, "--before", f"{snapshot_time:%Y-%m-%dT%H:%M:%S}Z", "--json", check=True
    )
    deleted_file_count = json.loads(result.stdout)["deleted_file_count"]
    report_result(
        "a base, and deleted files",
        f"{base_file_count} base files after {RUN_COUNT} base intervals, and prune deletes {deleted_file_count} files",
        base_file_count > 0 and deleted_file_count > 0,
    )
