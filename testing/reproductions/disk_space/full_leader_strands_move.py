"""After a full leader has handed over during a move, neither that move nor `rebalance` ends, so the group stays solo.

Steps (needs root, for a tmpfs), with 4 nodes and 1 group on the nodes 0 and 1:
1. Start `cluster move-group 0 --to 3`. While it copies, another program fills the disk of node 0, the leader.
2. Append one record. With --control, do that only after the move.
3. Run `cluster rebalance`, as docs/runbook.md#full-disk says. Node 2 is in the rack of node 0, and has space.
"""

import sys
import time

from storage_support import MIB, StorageCluster
from support import TWINLOG, report_result, wait_until

SETTINGS = ["storage.transfer_mb_per_s=4", "storage.checkpoint_mb=4"]

with StorageCluster(4, SETTINGS) as cluster:
    cluster.mount_tmpfs(0, 600)
    cluster.start_cluster(1)
    for number in range(30):
        cluster.append_records(0, [{"key": b"%d-%d" % (number, index), "value": b"v" * 10_000} for index in range(100)])
    flags = ["--endpoints", ",".join(cluster.endpoints), *cluster.store_flags]
    cluster.start_process("move", [TWINLOG, "cluster", "move-group", 0, "--to", 3, *flags], {})
    assert wait_until(lambda: "peer=3" in cluster.read_log(0), 10), "the move has not started after 10 s"
    time.sleep(1)
    cluster.fill_disk(0, 100 * MIB)
    assert wait_until(lambda: cluster.get_status()["nodes"][0]["is_disk_full"], 5), "node 0 is not full after 5 s"
    if "--control" in sys.argv:
        cluster.processes["move"].wait(30)
    assert wait_until(lambda: cluster.try_append(0, [{"value": b"payment"}]), 30), "no append succeeds within 30 s"
    time.sleep(3)
    result = cluster.run_command("cluster", "rebalance", "--stall-timeout", "25s", *cluster.store_flags)
    is_paired = cluster.wait_until_paired(5)
    print(result.stdout[-200:], result.stderr, cluster.run_command("cluster", "status").stdout, sep="\n")
report_result(
    "rebalance gives the group its second copy on node 2",
    f"rebalance exits with status {result.returncode}; paired: {is_paired}",
    is_paired,
)
