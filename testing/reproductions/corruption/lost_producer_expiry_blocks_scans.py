# Covered by: lost_expiry_blocks_a_scan_only_beside_a_lost_key_at_offset_0
"""A lost expiry of a producer counts as a lost key at offset 0, so scans fail for good although no key is lost.

Usage: lost_producer_expiry_blocks_scans.py [--control]. In the control, the first append has no producer.

Steps, with producer_idle_timeout=2s:
1. Put the group's only key as a producer. Wait until the producer has expired, and cause a checkpoint.
2. Give node 1 an empty disk, and flip one byte of the first block on node 0. Wait until the group is paired.
3. Put the key again, as the runbook advises, and trim the log to its end. Repeat a scan for 40 s.

Expected: the scan succeeds a few seconds after the put.
Duration: about 70 s.
"""

import shutil
import sys
import time

from storage_support import StorageCluster
from support import get_error_name, grpc, log_pb2, report_result, wait_until

with StorageCluster(settings=["shard.producer_idle_timeout=2s", "shard.maintenance_interval=1s"]) as cluster:
    cluster.start_cluster(group_count=1)
    producer_fields = {} if "--control" in sys.argv else {"producer_id": "first-producer", "sequence": 1}
    records = [{"value": b"v"}] * 5 + [{"key": b"alice", "value": b"100"}]
    cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, records=records, **producer_fields))
    time.sleep(10)
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()

    cluster.stop_process("node-1")
    shutil.rmtree(cluster.get_data_directory(1))
    [segment_path] = [path for path in cluster.list_data_files(0) if b"alice" in path.read_bytes()]
    with open(segment_path, "r+b") as segment_file:
        segment_file.seek(segment_path.read_bytes().index(b"alice"))
        segment_file.write(b"A")
    cluster.start_node(1)
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the loss"
    assert "LOST OFFSETS" in cluster.run_command("cluster", "status").stdout, "the status lists no lost offsets"
    cluster.trim_log(0, cluster.append_records(0, [{"key": b"alice", "value": b"100"}]))
    assert cluster.get_value(0, b"alice") == b"100", "the put has not restored the key"
    error_messages = []

    def try_scan():
        try:
            return cluster.call_with_retries("Scan", log_pb2.ScanRequest(group=0))
        except grpc.RpcError as error:
            if get_error_name(error) != "DATA_DAMAGED":
                raise
            error_messages.append(error.details())

    reply = wait_until(try_scan, 40, interval_s=2)

report_result(
    "a scan succeeds within 40 s of the put of the only lost key",
    f"it succeeds after {len(error_messages)} refusals"
    if reply
    else f"{len(error_messages)} refusals: {error_messages[-1]}",
    bool(reply),
)
