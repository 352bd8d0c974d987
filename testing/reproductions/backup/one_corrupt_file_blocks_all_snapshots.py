# Covered by: corrupt_file_costs_only_the_snapshots_that_need_it
"""One corrupt backup file prevents the restore of snapshots that do not need it.

1. Append a payment and run `twinlog backup run --once`, 12 times. Note the time of the fourth snapshot.
   Before the eighth run, trim the log, and let that run take a base.
2. In one copy of the backup for each case, flip one bit of one log file:
   the last or the second last one, with `--until` the fourth snapshot, or the first one, with the latest snapshot.
3. Restore each copy into a new cluster.

Expected: each restore succeeds with the balance of its snapshot, since the manual's remedy for a corrupt file is an earlier
time, and a restore reads only the history after its base. --control flips no bit.
"""

import shutil
import sys
import time
from datetime import datetime, UTC

from backup_support import BackupCluster, create_restore_target
from command_support import run_twinlog
from support import log_pb2, report_result

RUN_COUNT, EARLY_RUN, BASE_RUN = 12, 4, 8

with BackupCluster() as source:
    url, snapshot_times, failures = source.directory / "backup", {}, []
    for run in range(1, RUN_COUNT + 1):
        source.append_records(0, [log_pb2.NewRecord(key=b"alice", add=log_pb2.BalanceChange(delta=1))])
        if run == BASE_RUN:
            source.trim_group(0, run - 1)
            time.sleep(4)
        base_interval = "100ms" if run in (BASE_RUN, BASE_RUN + 1) else "7d"
        snapshot_times[run] = source.run_backup_once(url, "--base-interval", base_interval)["restorable_time"]
    pruned_url = shutil.copytree(url, source.directory / "pruned")
    last_time = datetime.fromtimestamp(snapshot_times[RUN_COUNT] / 1000, UTC).isoformat(timespec="milliseconds")
    run_twinlog("backup", "prune", "--from", pruned_url, "--before", last_time.replace("+00:00", "Z"), check=True)
    assert not (pruned_url / "log/0000/000000000001.parquet").exists(), "the latest snapshot needs the first log file"

    for case, (file_index, run) in enumerate([(-1, EARLY_RUN), (-2, EARLY_RUN), (0, RUN_COUNT)]):
        copy_url = shutil.copytree(url, source.directory / f"copy-{case}")
        paths = sorted(copy_url.glob("log/0000/*.parquet"))
        if "--control" not in sys.argv:
            contents = bytearray(paths[file_index].read_bytes())
            contents[100] ^= 1
            paths[file_index].write_bytes(contents)
        with create_restore_target(1) as target:
            result = target.restore_backup(copy_url, "--until", snapshot_times[run], check=False)
            print(result.stdout, result.stderr, end="")
            description = (
                f"snapshot {run} of {RUN_COUNT} with log file {int(paths[file_index].stem)} of {len(paths)} corrupt"
            )
            if result.returncode:
                assert "is corrupt" in result.stderr, f"the restore failed for another cause: {result.stderr}"
                failures.append(description)
            else:
                balance = (
                    target.send_request("Get", log_pb2.GetRequest(group=0, keys=[b"alice"])).results[0].record.value
                )
                assert int(balance) == run, f"{description} has the balance {balance}"
    report_result("all 3 restores succeed", f"{len(failures)} of 3 restores fail: {failures}", not failures)
