# Covered by: group_whose_session_expires_before_its_first_poll_is_read
"""A slow consumer must get the records of every group, also while another group has a backlog.

Steps, with default settings and no fault:
1. Append 60,000 records to group 0.
2. A Python consumer of groups 0 and 1 takes 1.5 ms for each record, which is 6 s for a page of 4,096 records.
   With --control it takes 1 ms, which is 4 s for a page.
3. After the second page of group 0, append one record to group 1.

Expected: the record of group 1 arrives within 8 further pages of group 0. Duration: about 65 s.
"""

import sys
import time

from support import LocalCluster, report_result
from twinlog_client import Client, NewRecord

RECORD_TIME_S = 0.001 if "--control" in sys.argv else 0.0015
BACKLOG_COUNT, MAX_RECORD_COUNT = 60_000, 8 * 4096

with LocalCluster(group_count=2) as cluster, Client.connect(cluster.endpoints, timeout=30) as client:
    cluster.wait_until_paired()
    for _ in range(BACKLOG_COUNT // 128):
        client.append([NewRecord.put("", "x" * 100)] * 128, group=0)
    append_time, append_offset, offset, is_delivered = None, 0, 0, False
    for page in client.consume(cursor="billing"):
        if is_delivered := page.group == 1 and bool(page.records):
            break
        time.sleep(len(page.records) * RECORD_TIME_S)
        offset += len(page.records)
        if append_time is None and offset >= 2 * 4096:
            client.append([NewRecord.put("payment", "1")], group=1)
            append_time, append_offset = time.monotonic(), offset
        if append_time and offset - append_offset >= MAX_RECORD_COUNT:
            break
    delay_s = time.monotonic() - append_time
report_result(
    f"the record of group 1 arrives within {MAX_RECORD_COUNT} records of group 0",
    f"is_delivered={is_delivered} after {offset - append_offset} records of group 0 and {delay_s:.0f} s",
    is_delivered,
)
