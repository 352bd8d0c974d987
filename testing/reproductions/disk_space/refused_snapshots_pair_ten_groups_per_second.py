# Covered by: rejected_snapshots_are_downloaded_together_once_space_returns
"""After a disk was full, the snapshots that it has refused run one at a time and 100 ms apart, whatever the free space.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 2 nodes with 600 groups and default settings. Node 1 has a tmpfs of 1,000 MiB.
1. Another program leaves 100 MiB of that disk free. --control kills node 1 instead.
2. Append 130 kB to each group, so that node 0 commits alone and writes a checkpoint.
3. Delete the other program's file, or start node 1. Measure the time until all groups are paired.

Expected: at most 20 s. Duration: about 80 s.
"""

import os
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, DiskCluster
from support import log_pb2, report_result, wait_until

GROUP_COUNT = 600


def append_to_all_groups(cluster):
    records = [{"value": os.urandom(13_000)}]
    requests = [
        log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records)
        for group in range(GROUP_COUNT)
    ]
    deadline = time.monotonic() + 30
    while requests:
        assert time.monotonic() < deadline, f"{len(requests)} appends are not acknowledged after 30 s"
        replies = cluster.send_batch(0, requests)
        requests = [request for request, reply in zip(requests, replies) if not (reply and reply.HasField("append"))]


enter_mount_namespace()
with DiskCluster(2) as cluster:
    cluster.mount_tmpfs("node-1", 1000)
    cluster.start_cluster(GROUP_COUNT)
    if IS_CONTROL:
        cluster.stop_process("node-1")
    else:
        cluster.fill_disk("node-1", 100 * MIB)
    time.sleep(2)
    for _ in range(10):
        append_to_all_groups(cluster)
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    time.sleep(5)

    cluster.start_node(1) if IS_CONTROL else cluster.delete_filler("node-1")
    start_time = time.monotonic()
    is_paired = cluster.wait_until_paired(100)
    duration_s = time.monotonic() - start_time
    free_mib = cluster.get_free_bytes("node-1") // MIB

report_result(
    f"{GROUP_COUNT} groups are paired within 20 s",
    f"paired: {is_paired}, after {duration_s:.0f} s, with {free_mib} MiB free",
    is_paired and duration_s <= 20,
)
