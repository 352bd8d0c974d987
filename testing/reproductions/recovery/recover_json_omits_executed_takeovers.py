# Covered by: failed_recover_lists_its_completed_takeovers
"""`cluster recover --json` prints nothing if it has recovered some groups and others need --accept-data-loss.

1. Kill node 1. Its groups commit on nodes of rack-a, each with a tail on the next node.
2. Kill node 0, whose holder runs. Also kill node 4, whose holder was node 0. --control leaves node 4 running.
3. Start node 1, and run `cluster recover --all-unavailable --keep-node 1 --json`.

Expected: the output lists the groups that the command has recovered under `takeovers`.
"""

import json
import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result

with PaymentCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=18)
    placements = [{each.primary_node_id, each.secondary_node_id} for each in cluster.get_metadata(0).groups]
    recoverable_group, other_group = placements.index({0, 1}), placements.index({4, 1})
    cluster.stop_process("node-1")
    assert cluster.wait_until_protected(recoverable_group)["holder_node_id"] == 2
    assert cluster.wait_until_protected(other_group)["holder_node_id"] == 0
    for node_id in [0] if IS_CONTROL else [4, 0]:
        cluster.stop_process(f"node-{node_id}")
    cluster.start_node(1)
    time.sleep(5)
    result = cluster.run_cluster_command("recover", "--all-unavailable", "--keep-node", 1, "--json", uses_store=False)
    assert cluster.send_payment(recoverable_group), f"the command has not recovered group {recoverable_group}"
    listed_groups = [plan["group"] for plan in json.loads(result.stdout or "{}").get("takeovers", [])]
    report_result(
        f"`takeovers` lists group {recoverable_group}",
        f"exit status {result.returncode}, {len(result.stdout)} bytes of output, takeovers: {listed_groups}",
        recoverable_group in listed_groups,
    )
