# Covered by: error_behind_the_pages_of_another_group_is_not_cleared_before_it_is_returned
"""A Python consumer drops the error of a trimmed group while its other groups have pages, so that group stalls silently.

Steps, on 2 nodes with 512 groups, default settings and no fault:
1. Commit the cursor `billing` at offset 0 of group 500, and trim that group past it.
2. Append 100,000 records to each of the groups 0 to 7, as the consumer's backlog. With --control they get one each.
3. Iterate `consume(cursor="billing")` for up to 20 s, with 50 us of work for each record.

Expected: the iterator raises OFFSET_OUT_OF_RANGE within 10 s. Duration: about 35 s.
"""

import time

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import Client, NewRecord, TwinlogError

GROUP_COUNT, TRIMMED_GROUP = 512, 500
RECORD = NewRecord.put("payment", "1")

with LocalCluster(group_count=GROUP_COUNT) as cluster:
    cluster.wait_until_paired()
    client = Client.connect(cluster.endpoints, timeout=30)
    client.commit_positions("billing", [(TRIMMED_GROUP, 0, 1)])
    client.append([RECORD], group=TRIMMED_GROUP)
    client.trim(TRIMMED_GROUP, 1)
    for group in range(8):
        for records in [[RECORD]] if IS_CONTROL else [[RECORD] * 500] * 200:
            client.append(records, group=group)
    start_time, error_code, record_count = time.monotonic(), None, 0
    try:
        for page in client.consume(cursor="billing"):
            record_count += len(page.records)
            time.sleep(len(page.records) * 50e-6)
            if time.monotonic() > start_time + 20:
                break
    except TwinlogError as error:
        error_code = error.code
    duration_s = time.monotonic() - start_time
report_result(
    "OFFSET_OUT_OF_RANGE within 10 s",
    f"the error is {error_code} after {duration_s:.1f} s and {record_count} records",
    error_code == "OFFSET_OUT_OF_RANGE" and duration_s < 10,
)
