# Covered by: late_status_does_not_skip_the_records_since_the_start
"""A running `tail --all` skips records that are appended after its start, if their group was unavailable at that time.

Steps, with 4 nodes, 16 groups and default settings:
1. Append one record to each group. Select a group G, and kill both of its nodes.
2. Start `twinlog tail --all --json`, and wait until it prints the records of other groups.
   --control starts it before the kill, and waits for the record of G.
3. After 5 s, submit 1,000 appends to G, and restart its nodes. All appends are acknowledged.
4. Append a final record to G, and wait until `tail` prints it.

Expected: `tail` prints "each new one as it commits", so all 1,000 records. The reader's first call to G races with the
appends, so the steps are repeated up to 5 times. Duration: about 15 s for each attempt.
"""

import asyncio
import json
import sys
import time

from clients_support import start_command
from support import LocalCluster, create_stub, log_pb2, report_result, wait_until
from twinlog_client import AsyncClient, Client, NewRecord

GROUP, APPEND_COUNT = 0, 1000


def read_printed_records(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def kill_nodes(node_ids):
    for node_id in node_ids:
        cluster.inject_fault("kill", "--target", f"node:{node_id}")


async def append_during_restart(key):
    async with await AsyncClient.connect(cluster.endpoints, timeout=60) as writer:
        appends = [writer.append([NewRecord.put(key, str(index))], group=GROUP) for index in range(APPEND_COUNT)]
        await asyncio.gather(*appends, asyncio.to_thread(cluster.run_command, "local", "heal"))


def count_printed_appends(key, node_ids):
    """Runs steps 2 to 4, and returns the number of printed records with key."""
    is_control, path = "--control" in sys.argv, cluster.directory / f"{key}.jsonl"
    cluster.wait_until_paired()
    if not is_control:
        kill_nodes(node_ids)
    with path.open("w") as output_file:
        process = start_command(cluster, "tail", "--all", "--json", stdout=output_file)
    try:
        expected_groups = {GROUP} if is_control else set(range(cluster.group_count))
        has_started = wait_until(lambda: expected_groups & {line["group"] for line in read_printed_records(path)}, 30)
        assert has_started, "`tail` has printed no record within 30 s"
        if is_control:
            kill_nodes(node_ids)
        time.sleep(5)
        asyncio.run(append_during_restart(key))
        client.append([NewRecord.put(f"{key}-end", "")], group=GROUP)
        has_ended = wait_until(lambda: any(line["key"] == f"{key}-end" for line in read_printed_records(path)), 30)
        assert has_ended, "`tail` has not printed the final record within 30 s"
    finally:
        process.kill()
        process.wait()
    return sum(line["key"] == key for line in read_printed_records(path))


with LocalCluster(4, 16) as cluster, Client.connect(cluster.endpoints, timeout=30) as client:
    cluster.wait_until_paired()
    for group in range(cluster.group_count):
        client.append([NewRecord.put("first", "")], group=group)
    placement = create_stub(cluster.endpoints[0]).GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups[GROUP]
    counts = []
    while len(counts) < 5 and all(count == APPEND_COUNT for count in counts):
        node_ids = placement.primary_node_id, placement.secondary_node_id
        counts.append(count_printed_appends(f"attempt-{len(counts)}", node_ids))
report_result(
    f"{APPEND_COUNT} printed records in each attempt", f"the attempts have printed {counts}", counts[-1] == APPEND_COUNT
)
