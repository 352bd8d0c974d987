# Covered by: tail_commits_what_its_reader_has_taken_while_its_write_blocks
"""`twinlog tail --cursor` must commit its cursor each second, also while it works through a backlog.

Steps, with default settings and no fault:
1. Append 300,000 records.
2. Run `twinlog tail --all --cursor billing` into a pipe whose reader takes 10,000 lines per second, for 15 s.
   With --control the records are appended at that rate while it runs, so that it has no backlog.
3. Kill it, and list the cursor.

Expected: the cursor is at most 50,000 records (5 s) behind the lines that were read. Duration: about 25 s.
"""

import subprocess
import sys
import time

from support import TWINLOG, LocalCluster, report_result
from twinlog_client import Client, NewRecord

IS_CONTROL = "--control" in sys.argv
BATCH = [NewRecord.put("", "x" * 50)] * 1000
READ_COUNT, MAX_LAG = 150_000, 50_000

with LocalCluster() as cluster, Client.connect(cluster.endpoints, timeout=30) as client:
    cluster.wait_until_paired()
    for _ in range(0 if IS_CONTROL else 300):
        client.append(BATCH, group=0)
    command = [TWINLOG, "tail", "--all", "--cursor", "billing", "--dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            for _ in range(READ_COUNT // len(BATCH)):
                if IS_CONTROL:
                    client.append(BATCH, group=0)
                assert all(process.stdout.readline() for _ in BATCH), "tail has ended"
                time.sleep(0.1)
        finally:
            process.kill()
    offset = max((cursor.offset for cursor in client.list_cursors(0).cursors), default=None)
report_result(
    f"the cursor is at offset {READ_COUNT - MAX_LAG} or later",
    f"{READ_COUNT} lines were read in 15 s, and the cursor's offset is {offset}",
    (offset or 0) >= READ_COUNT - MAX_LAG,
)
