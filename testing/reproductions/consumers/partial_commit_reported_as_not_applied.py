# Covered by: change_of_several_groups_is_not_applied_only_if_none_has_changed
"""An error of `commit_positions` may say "not applied" only if no cursor has moved.

Steps, on 4 nodes with 4 groups and default settings:
1. Append one record to each group, and consume all of them.
2. Stop both replicas of group 0. --control stops all nodes instead, so that no cursor can move.
3. Call `commit_positions` with the positions of all groups. It fails.
4. Restart the nodes, and list the cursors.

Expected: `not_applied` is false, or the cursor exists in no group. Duration: about 20 s.
"""

import sys
import time

from support import LocalCluster, create_stub, log_pb2, report_result
from twinlog_client import Client, NewRecord, TwinlogError

GROUP_COUNT = 4

with LocalCluster(node_count=4, group_count=GROUP_COUNT) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    for group in range(GROUP_COUNT):
        client.append([NewRecord.put("payment", "1")], group=group)
    positions = {}
    for page in client.consume(cursor="billing"):
        if page.records:
            positions[page.group] = page.next_position
        if len(positions) == GROUP_COUNT:
            break
    placement = create_stub(cluster.endpoints[0]).GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups[0]
    node_ids = range(4) if "--control" in sys.argv else (placement.primary_node_id, placement.secondary_node_id)
    for node_id in node_ids:
        cluster.inject_fault("stop", "--target", f"node:{node_id}")
    time.sleep(1)
    try:
        client.commit_positions("billing", positions.values())
        raise AssertionError(f"commit_positions succeeded although the nodes {list(node_ids)} are stopped")
    except TwinlogError as error:
        message, is_not_applied = str(error), error.not_applied
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    moved_groups = [group for group in range(GROUP_COUNT) if client.list_cursors(group).cursors]
report_result(
    "not_applied is false, or no cursor has moved",
    f"not_applied={is_not_applied} ({message[:90]}), and the cursor has moved in the groups {moved_groups}",
    not (is_not_applied and moved_groups),
)
