# Covered by: survivor_leads_again_after_a_restart_on_a_nearly_full_disk
"""A survivor that restarts on a nearly full disk waits for space for an entry that it already has, and serves nothing.

Steps, on 4 nodes with 4 groups and default settings. Node 0 has a tmpfs of 400 MiB:
1. Kill node 1. Append 20 records of 4 KB to a group of nodes 0 and 1, which node 0 leads with a tail.
2. Kill node 0. Another program leaves 40 MiB free on its disk. --control leaves 100 MiB, with which the disk is also full.
3. Start node 0.

Expected: the group serves a read and a trim. Duration: about 40 s. Needs root or user namespaces.
"""

import os

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, StorageCluster
from support import get_error_name, grpc, log_pb2, report_result

APPEND_COUNT, VALUE_BYTES = 20, 4000


def get_outcome(method_name, request):
    """Returns "ok", or the name of the error."""
    try:
        cluster.call_with_retries(method_name, request, 12)
    except grpc.RpcError as error:
        return get_error_name(error)
    return "ok"


enter_mount_namespace()
with StorageCluster(4) as cluster:
    cluster.mount_tmpfs(0, 400)
    cluster.start_cluster(4)
    placements = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups
    group = [{placement.primary_node_id, placement.secondary_node_id} for placement in placements].index({0, 1})
    cluster.stop_process("node-1")
    for _ in range(APPEND_COUNT):
        cluster.append_records(group, [{"value": os.urandom(VALUE_BYTES)}])
    cluster.stop_process("node-0")
    cluster.fill_disk(0, (100 if IS_CONTROL else 40) * MIB)
    cluster.start_node(0)
    outcomes = [
        get_outcome("Get", log_pb2.GetRequest(group=group, keys=[b"alice"])),
        get_outcome("Trim", log_pb2.TrimRequest(group=group, before_offset=APPEND_COUNT)),
    ]
    print(cluster.run_command("cluster", "status").stdout)
    free_mib = cluster.get_free_bytes(0) // MIB

report_result(
    "the group serves a read and a trim",
    f"the read: {outcomes[0]}; the trim: {outcomes[1]}; node 0 has {free_mib} MiB free",
    outcomes == ["ok", "ok"],
)
