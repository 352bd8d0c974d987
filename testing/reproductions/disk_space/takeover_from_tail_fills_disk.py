# Covered by: takeover_from_a_tail_waits_for_space_and_keeps_the_wal_writable
"""A takeover appends the tail without a check of free space, which stops the WAL of the whole node for good.

The script runs in its own mount namespace, so it needs root or user namespaces. Node 1 has a tmpfs of 200 MiB, so the
nodes run with min_free_disk_mb = 64 and checkpoint_mb = 8.

Steps, on 4 nodes with 8 groups:
1. Append 270 MB to a group of nodes 0 and 1. Node 1 becomes full, and node 0 continues with a tail.
2. Kill node 0. Node 1 takes over their second group, which is empty.
3. Run `cluster recover` for the large group. Its plan says that nothing is at risk. --control leaves that out.
4. Read the second group, start node 0, and trim the large group to its last record.
5. Wait 20 s for the pairing, restart node 1, and wait 20 s more.

Expected: the recovery succeeds or is refused, the second group stays readable, and all groups pair after the trim.
Duration: about 90 s.
"""

import os
import shutil
import subprocess
import time

from rollback_support import IS_CONTROL, FaultCluster, enter_mount_namespace
from support import append_with_retries, create_stub, grpc, log_pb2, report_result, wait_until

APPEND_COUNT, VALUE_BYTES = 300, 900_000
NODE_FLAGS = ["--set", "storage.min_free_disk_mb=64", "--set", "storage.checkpoint_mb=8"]


def try_calls(methods, request):
    """Returns the first reply of methods to request, or None."""
    for method in methods:
        try:
            return method(request, timeout=2)
        except grpc.RpcError:
            continue


def run_steps(cluster, data_directory):
    """Returns whether the second group is readable, whether all groups pair, and the free bytes of node 1."""
    cluster.start_cluster(8)
    stubs = [create_stub(address) for address in cluster.endpoints]
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    large_group, second_group = [
        group for group, it in enumerate(placements) if {it.primary_node_id, it.secondary_node_id} == {0, 1}
    ]
    for _ in range(APPEND_COUNT):
        records = [{"value": os.urandom(VALUE_BYTES)}]
        request = log_pb2.AppendRequest(group=large_group, idempotency_key=os.urandom(16), records=records)
        reply = append_with_retries(stubs, request)
    assert reply.tail_protected, f"the last append is not protected by a tail: {reply}"

    def read_second_group():
        return try_calls([stubs[1].Get], log_pb2.GetRequest(group=second_group, keys=[b"alice"]))

    cluster.stop_process("node-0")
    assert wait_until(read_second_group, 20), f"node 1 does not serve group {second_group} after 20 s"
    if not IS_CONTROL:
        cluster.run_cluster_command("recover", "--group", large_group, "--keep-node", 1, "--timeout", "5s", check=False)
    time.sleep(8)
    is_readable = bool(wait_until(read_second_group, 5))

    cluster.start_node(0)
    trim = log_pb2.TrimRequest(group=large_group, before_offset=reply.first_offset)
    is_trimmed = wait_until(lambda: try_calls([stub.Trim for stub in stubs], trim), 20)
    is_paired = bool(is_trimmed) and cluster.wait_until_paired(20)
    if not is_paired:
        cluster.stop_process("node-1")
        cluster.start_node(1)
        is_paired = cluster.wait_until_paired(20)
        print(cluster.run_command("cluster", "status").stdout)
        print(*(cluster.directory / "node-1.log").read_text().splitlines()[-3:], sep="\n")
    return is_readable, is_paired, shutil.disk_usage(data_directory).free


enter_mount_namespace()
with FaultCluster(4, NODE_FLAGS) as cluster:
    data_directory = cluster.directory / "node-1"
    data_directory.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", data_directory])
    try:
        is_readable, is_paired, free_bytes = run_steps(cluster, data_directory)
    finally:
        cluster.stop_process("node-1")
        subprocess.check_call(["umount", "--lazy", data_directory])

report_result(
    "the second group stays readable, and all groups pair after the trim",
    f"second group readable: {is_readable}; all groups paired: {is_paired}; node 1 has {free_bytes} bytes free",
    is_readable and is_paired,
)
