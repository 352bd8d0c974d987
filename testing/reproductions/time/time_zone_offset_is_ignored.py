# Covered by: every_time_argument_applies_the_utc_offset
"""`--from-time` and `--to-time` ignore the UTC offset of a time that has a fraction of a second.

Steps:
1. Pay 100, note the time, and pay 20.
2. Pass that time with the offset +02:00, as `datetime.isoformat` writes it, to `history` and `read`.
   --control passes it with the offset +00:00.

Expected: each command rejects the time, or splits the payments at it. Duration: about 3 s.
"""

import datetime
import json
import time

from command_support import run_json, run_twinlog
from support import IS_CONTROL, LocalCluster, report_result

with LocalCluster(2, 1) as cluster:
    run_json("append", "--key", "alice", "--add", 100, cluster=cluster)
    time.sleep(0.5)
    time_zone = datetime.timezone(datetime.timedelta(hours=0 if IS_CONTROL else 2))
    time_text = datetime.datetime.now(time_zone).isoformat(timespec="milliseconds")
    time.sleep(0.5)
    run_json("append", "--key", "alice", "--add", 20, cluster=cluster)

    def list_deltas(*arguments):
        result = run_twinlog(*arguments, time_text, "--json", cluster=cluster)
        if result.returncode:
            return "rejected"
        output = json.loads(result.stdout)
        return [row.get("record", row)["delta"] for row in output.get("changes", output.get("records"))]

    expected = {"history --from-time": [20], "history --to-time": [100], "read --from-time": [20]}
    actual = {
        "history --from-time": list_deltas("history", "alice", "--from-time"),
        "history --to-time": list_deltas("history", "alice", "--to-time"),
        "read --from-time": list_deltas("read", "--group", 0, "--from-time"),
    }
report_result(
    f"{expected}, or a rejection",
    f"{actual} for {time_text}",
    all(actual[name] in (deltas, "rejected") for name, deltas in expected.items()),
)
