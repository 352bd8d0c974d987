# Covered by: tail_commits_no_record_that_remains_in_its_pipe
"""After an interruption of `twinlog tail --cursor NAME | PROGRAM`, the next run must skip no record.

Steps, with default settings and no fault of the cluster:
1. Append 200 records.
2. Run `twinlog tail --all --cursor billing --json` into a pipe. Its reader processes 5 lines, reading no further byte,
   and exits, as a program does that fails on a record. With --control the reader processes all lines.
   With --buffered, it has a read buffer, as most programs do.
3. Stop `tail` 3 s later. Append a last record, and run `tail` again up to that record.

Expected: the two runs together deliver every record to a reader. Duration: about 10 s.
"""

import json
import subprocess
import sys
import time

from support import TWINLOG, LocalCluster, report_result
from twinlog_client import Client, NewRecord

RECORD_COUNT = 200
BUFFER_BYTES = 128 << 10 if "--buffered" in sys.argv else 0

with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    for index in range(RECORD_COUNT):
        client.append([NewRecord.put("payment", str(index))], group=0)
    command, offsets = [TWINLOG, "tail", "--all", "--cursor", "billing", "--json", "--dir", cluster.directory], set()
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=BUFFER_BYTES) as process:
        try:
            time.sleep(2 if BUFFER_BYTES else 0)  # The pipe fills before the first read.
            for _ in range(RECORD_COUNT if "--control" in sys.argv else 5):
                offsets.add(json.loads(process.stdout.readline())["offset"])
            time.sleep(6 if BUFFER_BYTES else 0)  # `tail` commits while the reader processes its last line.
            process.stdout.close()
            time.sleep(3)
        finally:
            process.kill()
    cursor_offsets = [cursor.offset for cursor in client.list_cursors(0).cursors]
    client.append([NewRecord.put("end", "")], group=0)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            while RECORD_COUNT not in offsets:
                offsets.add(json.loads(process.stdout.readline())["offset"])
        finally:
            process.kill()
skipped_count = RECORD_COUNT + 1 - len(offsets)
report_result(
    "no skipped record",
    f"the first run left the cursor at {cursor_offsets}, and {skipped_count} of {RECORD_COUNT} records reached no reader",
    skipped_count == 0,
)
