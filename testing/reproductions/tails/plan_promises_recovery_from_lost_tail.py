# Covered by: recovery_without_a_loss_is_promised_only_while_the_holder_reports_the_tail
"""The status and `recover --dry-run` promise a recovery without a loss from a tail whose disk is gone.

1. Kill node 1. Group 0 acknowledges payments on node 0, with a tail on a holder.
2. Kill node 0, and start node 1, which finds the tail complete.
3. The holder loses its disk, and runs again on an empty one. --control leaves it alone.
4. 10 s later, read the status and run `cluster recover --dry-run`. Then run the recovery.

Expected: the status and the plan promise no loss only if the recovery then succeeds.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until


def promises_no_loss(cluster):
    rows = cluster.get_status()["unavailable_groups"]
    return any(row["group"] == 0 and "loses no write" in row["action"] for row in rows)


with PaymentCluster(node_count=6) as cluster:
    cluster.start_cluster(group_count=6)
    cluster.stop_process("node-1")
    holder_id = cluster.wait_until_protected(0)["holder_node_id"]
    assert all(cluster.send_payment(0).tail_protected for _ in range(3))
    cluster.stop_process("node-0")
    cluster.start_node(1)
    assert wait_until(lambda: promises_no_loss(cluster), 20), "node 1 has not found the tail complete"
    if not IS_CONTROL:
        cluster.erase_node(holder_id)
        cluster.start_node(holder_id)
    time.sleep(10)
    is_promised_by_status = promises_no_loss(cluster)
    arguments = ["recover", "--group", 0, "--keep-node", 1, "--timeout", "8s"]
    plan = cluster.run_cluster_command(*arguments, "--stopped-node", 0, "--dry-run", uses_store=False).stdout
    is_promised_by_plan = "no acknowledged write is lost" in plan
    is_recovered = cluster.run_cluster_command(*arguments, uses_store=False).returncode == 0
    report_result(
        "no loss is promised only if the recovery succeeds",
        f"the status promises no loss: {is_promised_by_status}; the plan does: {is_promised_by_plan}; "
        f"recovered: {is_recovered}",
        is_recovered or not (is_promised_by_status or is_promised_by_plan),
    )
