# Covered by: trim_after_the_approval_to_stop_a_holder_does_not_end_the_protection
"""A trim between `--safe-to-stop HOLDER` and the holder's restart ends the group's protection until it is paired.

1. Kill node 1. Group 0 commits on node 0, with a tail on a holder. Append 3 MB to it.
2. `cluster status --safe-to-stop HOLDER` succeeds.
3. Trim the group, as retention would. --control omits this.
4. Restart the holder with SIGTERM while payments continue.

Expected: a later write is protected by a tail. Duration: about 50 s.
"""

import os
import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until

with PaymentCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=6)
    cluster.stop_process("node-1")
    holder_id = cluster.wait_until_protected(0)["holder_node_id"]
    for _ in range(3):
        last_offset = cluster.append_values(0, [os.urandom(10**6)], [0]).first_offset
    assert wait_until(lambda: cluster.is_safe_to_stop(holder_id), 20), f"node {holder_id} is not safe to stop"
    if not IS_CONTROL:
        assert cluster.run_command("trim", "--group", 0, "--before", last_offset).returncode == 0
    time.sleep(15)  # The node compacts the trimmed entries.
    cluster.terminate_node(holder_id)
    assert cluster.send_payment(0)
    cluster.start_node(holder_id)
    is_protected = wait_until(lambda: cluster.append_values(0, [b"later"], [0]).tail_protected, 20)

report_result("a later write is protected by a tail", f"tail_protected is {bool(is_protected)}", is_protected)
