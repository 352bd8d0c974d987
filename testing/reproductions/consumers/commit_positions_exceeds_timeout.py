# Covered by: unavailable_groups_neither_extend_the_timeout_nor_exclude_others
"""`commit_positions` takes one whole timeout for every 256 unavailable groups.

Steps, with 2 nodes, 2,048 groups and a client whose timeout is 2 s:
1. Commit a position of every group.
2. Kill both nodes.
3. Commit the positions again, and measure the time until the error. --control passes only 200 of them.

Expected: the call ends within twice its timeout. Duration: about 30 s.
"""

import sys
import time

from support import LocalCluster, report_result
from twinlog_client import Client, TwinlogError

GROUP_COUNT, TIMEOUT_S = 2048, 2

with LocalCluster(2, GROUP_COUNT) as cluster:
    cluster.wait_until_paired()
    positions = [(group, 0, 1) for group in range(200 if "--control" in sys.argv else GROUP_COUNT)]
    with Client.connect(cluster.endpoints, timeout=TIMEOUT_S) as client:
        client.commit_positions("billing", positions)
        cluster.inject_fault("kill", "--target", "nodes")
        start_time = time.monotonic()
        try:
            client.commit_positions("billing", positions)
            raise AssertionError("the commit has succeeded without a running node")
        except TwinlogError as error:
            message = str(error)[:90]
        duration_s = time.monotonic() - start_time
report_result(
    f"an error within {2 * TIMEOUT_S} s", f"an error after {duration_s:.1f} s: {message}", duration_s <= 2 * TIMEOUT_S
)
