# Covered by: snapshot_does_not_count_a_tail_as_the_second_replica
"""`scan --all --json` reports records that only one replica has as being below `two_copy_offset`.

Steps, with 4 nodes and default settings:
1. Append one record, and kill rack-b. --control leaves rack-b running.
2. Append a second record. Its reply has `copies = 1`.
3. Compare the `two_copy_offset` of group 0 in `scan --all --json` with that of `scan --group 0 --json`.

Expected: `two_copy_offset` covers only records that are on both replicas. Duration: about 10 s.
"""

import json
import sys

from support import LocalCluster, report_result, wait_until
from twinlog_client import Client, NewRecord


def get_two_copy_offset(output):
    lines = map(json.loads, output.splitlines())
    return next(line["two_copy_offset"] for line in lines if line.get("group") == 0 and "key_count" in line)


with LocalCluster(4, 4) as cluster, Client.connect(cluster.endpoints, timeout=20) as client:
    cluster.wait_until_paired()
    client.append([NewRecord.put("order-1", "paid")], group=0)
    if "--control" not in sys.argv:
        cluster.inject_fault("kill", "--target", "rack-b")
    reply = client.append([NewRecord.put("order-2", "paid")], group=0)
    snapshot_output = wait_until(lambda: cluster.run_command("scan", "--all", "--json", check=False), 30)
    assert snapshot_output, "`scan --all` has not succeeded within 30 s"
    snapshot_offset = get_two_copy_offset(snapshot_output)
    group_offset = get_two_copy_offset(cluster.run_command("scan", "--group", 0, "--json"))
report_result(
    f"two_copy_offset is at most {group_offset}",
    f"offset {reply.first_offset} has copies = {reply.copies}; two_copy_offset is {snapshot_offset} in `scan --all`, "
    f"and {group_offset} in a later `scan --group 0`",
    snapshot_offset <= group_offset,
)
