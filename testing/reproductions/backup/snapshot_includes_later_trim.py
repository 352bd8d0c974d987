# Covered by: snapshot_excludes_a_later_cursor_commit_and_trim_of_an_idle_group
"""A restore to a time before a mistaken trim lacks the trimmed records.

Steps:
1. Append 5 records, back up, and note the time.
2. Trim the records a second later, and back up again. --control appends a record before the trim.
3. Restore to the noted time.

Expected: the restored log starts at offset 0. Duration: about 10 s.
"""

import sys
import time

from restore_support import create_run, get_unix_ms
from support import report_result

APPEND = "append --group 0 --key alice --add 1"

with create_run(2, 1) as source, create_run(2, 2) as target:
    for _ in range(5):
        source.run_json_command(APPEND)
    source.finish_backup()
    until = get_unix_ms()
    time.sleep(1)
    if "--control" in sys.argv:
        source.run_json_command(APPEND)
    source.run_json_command("trim --group 0 --before 5")
    source.finish_backup()
    target.run_json_command(f"backup restore --from {source.url} --until {until}")
    start_offset = target.get_start_offset(0)
report_result("start offset 0", f"start offset {start_offset}", start_offset == 0)
