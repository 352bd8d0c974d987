# Covered by: replacement_of_a_rack_stores_the_limits_of_its_drains
"""The controller ignores `--max-moves` of `replace-rack`, although that command drains the old nodes.

1. Store 6 MB in each of 12 groups. Delay the flushes of the new nodes, so that the moves can be observed.
2. Run `cluster replace-rack rack-b NEW_NODES --max-moves 1`. --control adds the nodes, and runs
   `cluster drain-node 1 --max-moves 1` instead.
3. Count the moving groups in the metadata for 20 s.

Expected: at most one group moves at a time.
"""

import os
import time

from operator_support import IS_CONTROL, OperatorCluster
from support import report_result

GROUP_COUNT = 12

with OperatorCluster(node_count=4) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    for group in range(GROUP_COUNT):
        for _ in range(6):
            cluster.append_values(group, [os.urandom(10**6)], range(4))
    spare_ids = [cluster.start_spare_node() for _ in range(4)]
    addresses = [cluster.endpoints[node_id] for node_id in spare_ids if node_id % 2]
    if IS_CONTROL:
        for address in addresses:
            assert cluster.run_cluster_command("add-node", address, "--no-rebalance").returncode == 0
    for node_id in spare_ids:
        cluster.set_faults_and_wait(node_id, {"disk": {"flush_delay_ms": 300}})
    arguments = ["drain-node", 1] if IS_CONTROL else ["replace-rack", "rack-b", ",".join(addresses)]
    command = cluster.start_cluster_command("move", *arguments, "--max-moves", 1)
    max_move_count, deadline = 0, time.monotonic() + 20
    while command.poll() is None and time.monotonic() < deadline:
        move_count = sum(placement.HasField("leaving_node_id") for placement in cluster.get_metadata(0).groups)
        max_move_count = max(max_move_count, move_count)
        time.sleep(0.05)
    assert max_move_count, (cluster.directory / "move.log").read_text()
    report_result("at most 1 group moves at a time", f"{max_move_count} groups moved at once", max_move_count == 1)
