"""`cluster rebuild-store` with an omitted --witness-prefix disables failover on a healthy cluster.

Steps:
1. Start 4 nodes with 8 groups and --witness-prefix payments.
2. Run `cluster rebalance` without the prefix, and then `cluster rebuild-store`, as its error message advises.
3. After 3 s, count the nodes that report a lost store. Kill node 0, and count the unavailable groups 8 s later.

With --control, the commands have the prefix.
Expected: rebuild-store changes nothing, because all nodes have a healthy store. No node reports a lost store, and no group
is unavailable.
Duration: about 20 s.
"""

import time

from support import IS_CONTROL, ProcessCluster, report_result

with ProcessCluster() as cluster:
    default_flags = list(cluster.store_flags)
    cluster.store_flags += ["--witness-prefix", "payments"]
    command_flags = cluster.store_flags if IS_CONTROL else default_flags
    cluster.start_cluster()
    print("rebalance:", cluster.run_command("cluster", "rebalance", *command_flags).stderr.strip())
    result = cluster.run_command("cluster", "rebuild-store", "--timeout", "5s", *command_flags)
    print("rebuild-store:", result.stdout.strip(), *result.stderr.strip().splitlines()[-1:])
    time.sleep(3)
    report_count = cluster.count_store_loss_reports()
    unavailable_count = cluster.probe_failover()

report_result(
    "0 nodes report a lost store; 0 groups unavailable after node 0 is killed",
    f"{report_count} nodes report a lost store; {unavailable_count} groups unavailable after node 0 is killed",
    report_count == 0 and unavailable_count == 0,
)
