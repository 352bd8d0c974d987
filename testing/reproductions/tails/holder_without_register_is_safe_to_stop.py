# Covered by: holder_must_run_if_its_leader_cannot_move_the_tail_or_cannot_fence
"""`--safe-to-stop` accepts a holder whose leader cannot fence, and the group then stays down.

1. Kill node 1. Group 0 commits on node 0, with a tail on a holder.
2. Replace the witness store by an empty one, and run `rebuild-store`. Group 0 commits again, but gets no register
   while node 1 is down. --control leaves this step out.
3. If `cluster status --safe-to-stop HOLDER` succeeds, restart the holder with SIGTERM.

Expected: the command refuses, or group 0 takes a payment after the holder has stopped.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until

EXPECTED = "the holder is not safe to stop, or group 0 commits without it"

with PaymentCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=6)
    cluster.stop_process("node-1")
    cluster.wait_until_protected(0)
    if not IS_CONTROL:
        cluster.replace_witness_store()
        assert wait_until(
            lambda: "rebuilt" in cluster.run_cluster_command("rebuild-store", "--timeout", "4s").stdout, 40
        )
    assert cluster.send_payment(0), "group 0 does not commit before the holder stops"
    holder_id = cluster.find_single_copy_group(0)["holder_node_id"]
    if holder_id is None or not wait_until(lambda: cluster.is_safe_to_stop(holder_id), 5):
        report_result(EXPECTED, f"holder {holder_id} is not safe to stop", True)
    cluster.terminate_node(holder_id)
    if cluster.send_payment(0, 10):
        report_result(EXPECTED, "group 0 commits without the holder", True)
    cluster.start_node(holder_id)
    commits_with_holder = bool(cluster.send_payment(0, 10))
    cluster.start_node(1)
    time.sleep(2)
    commits_with_all_nodes = bool(cluster.send_payment(0, 10))
    print(cluster.get_status()["unavailable_groups"])
    report_result(
        EXPECTED,
        f"node {holder_id} was safe to stop, and group 0 then took no payment for 10 s; commits after the holder's "
        f"return: {commits_with_holder}; commits with every node running: {commits_with_all_nodes}",
        False,
    )
