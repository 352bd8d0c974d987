# Expected failure: release 0.5.0 drops entries that the backup lacks, so no snapshot of those times can be proven.
"""After a leader of 0.5.0 has trimmed one group up to the backup's cursor, all snapshots between two runs are missing.

Steps, with default settings, on a cluster of $TWINLOG_0_5. With --control, the cluster runs this release:
1. Append a record to group 0, and take a backup with this release. Its cursor stays.
2. Trim that record, as retention does in a quiet group. Append to group 1, and note the time.
3. After 15 s, in which the trim is compacted, append to group 0 and continue the backup with this release.

Expected: the backup offers the noted time. Duration: about 25 s.
"""

import time

from backup_support import BackupCluster, list_restorable_times
from command_support import run_twinlog
from support import IS_CONTROL, TWINLOG, find_binary, get_unix_ms, report_result

with BackupCluster(group_count=2, binary=TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_5")) as source:
    url = source.directory / "backup"
    source.append_records(0, [{"value": b"first"}])
    run_twinlog("backup", "run", "--once", "--to", url, cluster=source, check=True)
    source.trim_group(0, 1)
    time.sleep(2)
    source.append_records(1, [{"value": b"payment"}])
    snapshot_ms = get_unix_ms()
    time.sleep(15)
    source.append_records(0, [{"value": b"last"}])
    run_twinlog("backup", "run", "--once", "--to", url, cluster=source, check=True)
    times = list_restorable_times(url)

is_offered = any(start <= snapshot_ms <= end for start, end in times)
report_result(f"a snapshot at {snapshot_ms}", f"the restorable times are {times}", is_offered)
