# Covered by: age_of_a_snapshot_rejects_the_unit_m
"""`backup prune --before 1m` takes `m` as minutes, and permanently deletes all older snapshots without a confirmation.

`cluster retention` rejects that unit, because operators write it for months.

Steps:
1. Back up 6 s of payments, with a base each second. Note the time after the first payment.
2. Wait 61 s, and back up one more payment.
3. Run `backup prune --before 1m`. --control passes `1months`.

Expected: the command is rejected, or the noted time stays restorable. Duration: about 75 s.
"""

import time

from command_support import run_json, run_twinlog, summarize_output
from support import IS_CONTROL, LocalCluster, get_unix_ms, report_result

with LocalCluster(2, 1, ["storage.checkpoint_mb=1"]) as cluster:
    url, value_path = cluster.directory / "backup", cluster.directory / "value"
    value_path.write_bytes(b"v" * 900_000)

    def append_and_back_up():
        run_json("append", "--group", 0, "--key", "alice", "--add", 1, cluster=cluster)
        for _ in range(2):
            run_json("append", "--group", 0, "--key", "document", "--value-file", value_path, cluster=cluster)
        run_json("backup", "run", "--to", url, "--once", "--base-interval", "1s", cluster=cluster)

    append_and_back_up()
    first_time = get_unix_ms()
    for _ in range(5):
        time.sleep(1)
        append_and_back_up()
    time.sleep(61)
    append_and_back_up()
    retention_result = run_twinlog("cluster", "retention", "--retention-age", "1m", "--dry-run", cluster=cluster)
    print(f"cluster retention --retention-age 1m: {retention_result.returncode} {summarize_output(retention_result)}")
    result = run_twinlog("backup", "prune", "--from", url, "--before", "1months" if IS_CONTROL else "1m")
    ranges = run_json("backup", "verify", "--from", url)["restorable_times"]
is_restorable = any(times["start"] <= first_time <= times["end"] for times in ranges)
report_result(
    "the snapshot of 70 s ago stays restorable",
    f"exit status {result.returncode}, {summarize_output(result)!r}, restorable: {is_restorable}",
    is_restorable,
)
