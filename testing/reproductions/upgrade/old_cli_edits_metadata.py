"""A command of release 0.1.0 rewrites the metadata without its unknown fields, which shortens the idempotency window.

Steps:
1. Start 4 nodes, and initialize the cluster with --idempotency-window 30d.
2. Run `cluster drain-node 2` with the binary of release 0.1.0 ($TWINLOG_0_1).
3. Read the idempotency window with `cluster retention`, for up to 10 s.

With --control, the present release runs the command.
Expected: the window is 30 days, whether the old command succeeds or is refused.
Duration: about 20 s.
"""

import json

from support import IS_CONTROL, TWINLOG, ProcessCluster, find_binary, report_result, wait_until

PREVIOUS_BINARY = TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_1")


def get_window_days(cluster):
    policy = json.loads(cluster.run_command("cluster", "retention", "--json", *cluster.store_flags).stdout)
    return policy["idempotency_window_ms"] // 86_400_000


with ProcessCluster() as cluster:
    cluster.start_cluster(init_flags=["--idempotency-window", "30d"])
    result = cluster.run_command("cluster", "drain-node", 2, *cluster.store_flags, binary=PREVIOUS_BINARY)
    print(f"drain-node exits with status {result.returncode}:", result.stdout.strip(), result.stderr.strip()[-200:])
    wait_until(lambda: get_window_days(cluster) == 30, 10, interval_s=1)
    window_days = get_window_days(cluster)

report_result("idempotency window 30 days", f"idempotency window {window_days} days", window_days == 30)
