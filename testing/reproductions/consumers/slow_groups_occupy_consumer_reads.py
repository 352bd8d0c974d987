# Covered by: reads_at_a_slow_leader_do_not_delay_a_group_of_another
"""Groups on one slow disk occupy all reads of a consumer, so a healthy group's backlog is not delivered.

Steps, with 2 nodes, 40 groups and `storage.checkpoint_mb=1`, which moves records to the data files sooner:
1. Append 3 MB to each of the 20 groups that node 0 leads, and 40 MB to one group that node 1 leads.
2. Delay each data-file operation of node 0 by 0.7 s. Its WAL stays fast, and it keeps its groups.
3. Consume all groups from the start, with 100 ms of work for each page of records.
   --control consumes only the groups of node 1, under the same fault.

Expected: the 40 MB of the healthy group arrive within 40 s. Duration: about 60 s.
"""

import asyncio
import sys
import time

from support import LocalCluster, create_stub, log_pb2, report_result
from twinlog_client import AsyncClient, Client, NewRecord

GROUP_COUNT, APPEND_COUNT, TIMEOUT_S = 40, 80, 40
RECORDS = [NewRecord.put("", b"v" * 1000)] * 500


async def consume_backlog(endpoints, groups, healthy_group):
    """Returns the number of records of healthy_group that arrive within TIMEOUT_S."""
    record_count = 0
    async with await AsyncClient.connect(endpoints) as client:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                async for page in client.consume(groups=groups):
                    record_count += len(page.records) if page.group == healthy_group else 0
                    await asyncio.sleep(0.1 if page.records else 0)
                    if record_count == APPEND_COUNT * len(RECORDS):
                        break
        except TimeoutError:
            pass
    return record_count


with LocalCluster(2, GROUP_COUNT, ["storage.checkpoint_mb=1"]) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    stub, groups_by_leader = create_stub(cluster.endpoints[1]), {0: [], 1: []}
    for group in range(GROUP_COUNT):
        leader_id = stub.GetLeader(log_pb2.GetLeaderRequest(group=group), timeout=10).header.leader_node_id
        groups_by_leader[leader_id].append(group)
    assert len(groups_by_leader[0]) >= 16 and groups_by_leader[1], f"the groups by leader are {groups_by_leader}"
    healthy_group = groups_by_leader[1][0]
    for group in groups_by_leader[0] * 6 + [healthy_group] * APPEND_COUNT:
        client.append(RECORDS, group=group, timeout=30)
    time.sleep(3)
    cluster.inject_fault("slow_disk", "--target", "node:0", "--data-files", "--delay-ms", 700)
    start_time = time.monotonic()
    groups = groups_by_leader[1] if "--control" in sys.argv else None
    record_count = asyncio.run(consume_backlog(cluster.endpoints, groups, healthy_group))
    duration_s = time.monotonic() - start_time
    cluster.run_command("local", "heal")
expected_count = APPEND_COUNT * len(RECORDS)
report_result(
    f"{expected_count} records of the healthy group within {TIMEOUT_S} s",
    f"{record_count} of {expected_count} records after {duration_s:.1f} s",
    record_count == expected_count,
)
