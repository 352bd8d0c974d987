"""Idle client connections take all file descriptors of a leader, which then reports intact data as DATA_DAMAGED.

Usage: connections_starve_storage.py [--control]. The control opens 100 connections.

Steps, with default settings and a hard limit of 1,024 open files for each process:
1. Put a key, and cause a checkpoint.
2. Open up to 1,030 gRPC connections to the leader, a quarter of limits.max_connections_per_address.
3. Get the key five times, on a connection that was open before.

Expected: no get fails with DATA_DAMAGED.
Duration: about 25 s.
"""

import resource
import sys

from storage_support import StorageCluster
from support import create_stub, get_error_name, get_leader, grpc, log_pb2, report_result

VALUE = b"v" * 100


class LimitedCluster(StorageCluster):
    def start_process(self, name, command, environment=None):
        super().start_process(name, ["prlimit", "--nofile=1024:1024", *command], environment)


def describe_get(stub):
    try:
        reply = stub.Get(log_pb2.GetRequest(group=0, keys=[b"alice"]), timeout=5)
        return "ok" if reply.results[0].record.value == VALUE else "wrong value"
    except grpc.RpcError as error:
        return get_error_name(error)


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
with LimitedCluster() as cluster:
    cluster.start_cluster(group_count=1)
    cluster.append_records(0, [{"value": b"first"}, {"key": b"alice", "value": VALUE}])
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()
    leader_id, _ = [get_leader(stub) for stub in cluster.stubs]
    idle_stubs = []
    for _ in range(100 if "--control" in sys.argv else 1030):
        idle_stubs.append(create_stub(cluster.endpoints[leader_id]))
        try:
            idle_stubs[-1].GetMetadata(log_pb2.GetMetadataRequest(), timeout=3)
        except grpc.RpcError:
            break
    outcomes = [describe_get(cluster.stubs[leader_id]) for _ in range(5)]

report_result(
    "each get returns the value, or is refused as overloaded or unavailable",
    f"{outcomes} with {len(idle_stubs)} connections",
    set(outcomes) <= {"ok", "OVERLOADED", "UNAVAILABLE"},
)
