"""Beside a full disk, restarts reset the age of an idle group's records, so retention by age never deletes them.

Steps (needs root, for a tmpfs):
1. Set a retention of 16 s. Kill node 1, so that the time of node 0 is not confirmed. Append 20 MB without keys.
2. Another program fills the disk of node 0, unless --control is given.
3. Kill and start node 0 every 10 s, for 40 s.
"""

import sys

from storage_support import MIB, StorageCluster
from support import get_error_name, grpc, log_pb2, report_result, wait_until

MAX_AGE_S, UPTIME_S, RESTART_COUNT = 16, 10, 4


def is_trimmed():
    try:
        cluster.call_with_retries("Read", log_pb2.ReadRequest(group=0, from_offset=0, max_records=1))
    except grpc.RpcError as error:
        return get_error_name(error) == "OFFSET_OUT_OF_RANGE"
    return False


with StorageCluster(settings=["storage.checkpoint_mb=4", "shard.maintenance_interval=1s"]) as cluster:
    cluster.mount_tmpfs(0, 600)
    cluster.start_cluster(1)
    flags = ["--yes", "--retention-age", f"{MAX_AGE_S}s", *cluster.store_flags]
    result = cluster.run_command("cluster", "retention", *flags)
    assert result.returncode == 0, f"cluster retention has failed: {result.stderr}"
    cluster.stop_process("node-1")
    for _ in range(20):
        cluster.append_records(0, [{"value": b"v" * 10_000}] * 100)
    if "--control" not in sys.argv:
        cluster.fill_disk(0, 100 * MIB)
    for _ in range(RESTART_COUNT):
        cluster.stop_process("node-0")
        cluster.start_node(0)
        if has_expired := wait_until(is_trimmed, UPTIME_S, 0.5):
            break
report_result(
    f"records with max_age={MAX_AGE_S} s expire within {UPTIME_S * RESTART_COUNT} s of uptime",
    f"expired: {has_expired}",
    has_expired,
)
