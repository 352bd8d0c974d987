# Covered by: idle_survivor_without_the_store_is_unavailable_and_blocks_no_takeover
"""A solo group that serves no call without the witness is reported as available, so its alert never fires.

1. Kill node 1. Its groups commit on one copy.
2. Kill the three witness processes. --control leaves them running.
3. Send payments to group 0 for 40 s, and evaluate the expression of TwinlogGroupsUnavailable after each.

Expected: if no payment succeeds, `cluster status` counts group 0 as unavailable and the expression is positive.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result

NODE_COUNT = 6


def count_groups_without_leader(cluster):
    """Evaluates max(cluster_groups) - sum(led_groups{state!="unavailable"}), as deploy/alerts.yml does."""
    samples = [cluster.get_metrics(node_id) for node_id in range(NODE_COUNT) if node_id != 1]
    states = ("paired", "solo", "catching_up")
    led_count = sum(metrics[f'led_groups{{state="{state}"}}'] for metrics in samples for state in states)
    return max(metrics["cluster_groups"] for metrics in samples) - led_count


with PaymentCluster(NODE_COUNT) as cluster:
    cluster.start_cluster(group_count=6)
    cluster.stop_process("node-1")
    cluster.wait_until_protected(0)
    if not IS_CONTROL:
        for index in range(3):
            cluster.stop_process(f"witness-{index}")
    success_count, alert_value, deadline = 0, 0, time.monotonic() + 40
    while time.monotonic() < deadline and success_count < 10:
        success_count += bool(cluster.send_payment(0, 2))
        alert_value = max(alert_value, count_groups_without_leader(cluster))
    groups = cluster.get_status()["groups"]
    report_result(
        "payments succeed, or the status and the alert show an unavailable group",
        f"{success_count} payments succeeded, the status has {groups}, and the alert's expression was at most {alert_value:.0f}",
        success_count > 0 or (groups["unavailable"] > 0 and alert_value > 0),
    )
