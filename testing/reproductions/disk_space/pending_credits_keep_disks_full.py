# Covered by: outbox_does_not_make_the_smaller_disk_of_a_follower_full
"""The outboxes take eight times their size of the free space. Once that makes the disks full, no credit is delivered again.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 2 nodes with 4 groups and default settings. Each has a tmpfs of 500 MiB, which stands for its free space.
1. Kill node 1. Credits now wait for the second copy.
2. Send up to 28 MB of transfers with headers from groups 0 to 2 to group 3. --control sends them within their own groups.
3. Start node 1, and trim all groups to their ends every 5 s, for up to 60 s.

Expected: the credits are applied, and the groups take appends. Duration: about 80 s.
"""

import os
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, DiskCluster
from support import create_payment, get_error_name, grpc, log_pb2, report_result, wait_until

GROUP_COUNT, TRANSFER_COUNT, CREDIT_COUNT, HEADER_BYTES = 4, 900, 8, 3900


def try_append(cluster, request):
    """Returns the name of the error, or None."""
    try:
        cluster.call_with_retries("Append", request, timeout_s=5)
    except grpc.RpcError as error:
        return get_error_name(error)


def trim_groups(cluster):
    for group in range(GROUP_COUNT):
        reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=group, keys=[b"alice"]))
        cluster.call_with_retries("Trim", log_pb2.TrimRequest(group=group, before_offset=reply.end_offset))


def count_pending_credits(cluster):
    return int(sum(cluster.get_metrics(node_id)["pending_credits"] for node_id in cluster.node_ids))


def is_recovered(cluster):
    trim_groups(cluster)
    time.sleep(5)
    return not count_pending_credits(cluster) and not try_append(cluster, create_payment(3))


enter_mount_namespace()
with DiskCluster(2) as cluster:
    for name in ("node-0", "node-1"):
        cluster.mount_tmpfs(name, 500)
    cluster.start_cluster(GROUP_COUNT)
    cluster.stop_process("node-1")
    cluster.node_ids = [0]
    for index in range(TRANSFER_COUNT):
        credit = {"group": index % 3 if IS_CONTROL else 3, "key": b"bob", "amount": 1}
        credit["headers"] = [{"key": "memo", "value": os.urandom(HEADER_BYTES)}]
        transfer = {"payer": {"key": b"alice", "minimum": -(2**63)}, "credits": [credit] * CREDIT_COUNT}
        request = log_pb2.AppendRequest(group=index % 3, idempotency_key=os.urandom(16), transfer=transfer)
        assert not (error_name := try_append(cluster, request)), f"transfer {index} fails with {error_name}"
    trim_groups(cluster)
    time.sleep(5)

    cluster.start_node(1)
    cluster.node_ids = [0, 1]
    time.sleep(3)
    has_recovered = wait_until(lambda: is_recovered(cluster), 60)
    cluster.run_cluster_command("status", check=False)
    pending_count, error_name = count_pending_credits(cluster), try_append(cluster, create_payment(3))
    free_mib = [cluster.get_free_bytes(name) // MIB for name in ("node-0", "node-1")]

report_result(
    "no pending credit, and a payment is acknowledged",
    f"{pending_count} pending credits; a payment gets {error_name or 'acknowledged'}; the disks have {free_mib} MiB free",
    has_recovered,
)
