# Covered by: cursor_advances_on_one_copy_beside_a_nearly_full_follower
"""One nearly full disk, that of the follower, makes a group without appends reject every commit of a plain cursor.

Steps, on 2 nodes with 1 group and min_free_disk_mb = 32. Node 1 has a tmpfs of 100 MiB:
1. Append 10 records, and commit a plain cursor at offset 1.
2. Another program leaves 4 MiB free on node 1. --control leaves 20 MiB, with which the disk is also full.
3. Commit the cursor at offset 10, for up to 10 s.

Expected: the commit succeeds, as an append would. Duration: about 25 s. Needs root or user namespaces.
"""

import contextlib
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, StorageCluster
from support import describe_error, grpc, log_pb2, report_result, wait_until

FREE_BYTES = (20 if IS_CONTROL else 4) * MIB


def get_commit_error(offset):
    try:
        cluster.call_with_retries("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=offset))
    except grpc.RpcError as error:
        return describe_error(error)
    return None


enter_mount_namespace()
with StorageCluster(2, ["storage.checkpoint_mb=4", "storage.min_free_disk_mb=32"]) as cluster:
    cluster.mount_tmpfs(1, 100)
    cluster.start_cluster(1)
    cluster.append_records(0, [{"value": b"v"}] * 10)
    assert not get_commit_error(1)
    for _ in range(4):  # A full node deletes its unused files.
        if cluster.get_free_bytes(1) > FREE_BYTES:
            with contextlib.suppress(OSError):
                cluster.fill_disk(1, FREE_BYTES)
        time.sleep(1)
    wait_until(lambda: not get_commit_error(10), 10)
    error = get_commit_error(10)

report_result("the commit succeeds", error or "the commit succeeds", not error)
