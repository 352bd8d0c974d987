# Covered by: tail_commits_its_count_if_the_reader_empties_and_closes_the_pipe
"""`tail --cursor NAME --count N | PROGRAM` exits with 0 and commits nothing, if PROGRAM reads its N lines and exits.

Steps, with default settings and no fault:
1. Append 50 records.
2. Run `tail --all --cursor billing --count 5` 5 times. Its reader starts 0.3 s later, reads all 5 lines, and exits.
   With --control the reader waits for the end of the pipe.

Expected: each run that exits with 0 has moved the cursor by 5, as with 0.5.0. Duration: about 5 s.
"""

import subprocess
import time

from support import IS_CONTROL, TWINLOG, LocalCluster, report_result
from twinlog_client import Client, NewRecord

RUN_COUNT, LINE_COUNT = 5, 5

with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    for index in range(50):
        client.append([NewRecord.put("payment", str(index))], group=0)
    command = [TWINLOG, "tail", "--all", "--cursor", "billing", "--count", str(LINE_COUNT), "--dir", cluster.directory]
    exit_statuses = []
    for _ in range(RUN_COUNT):
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            time.sleep(0.3)
            lines = list(process.stdout) if IS_CONTROL else [process.stdout.readline() for _ in range(LINE_COUNT)]
            assert len(lines) == LINE_COUNT and all(lines), f"the reader got {lines}"
        exit_statuses.append(process.returncode)
    offset = sum(cursor.offset for cursor in client.list_cursors(0).cursors)
expected_offset = exit_statuses.count(0) * LINE_COUNT
report_result(
    f"the cursor is at offset {expected_offset}",
    f"exit statuses {exit_statuses}, and the cursor is at offset {offset}",
    offset == expected_offset,
)
