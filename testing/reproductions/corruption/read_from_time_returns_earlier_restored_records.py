# Covered by: read_from_a_time_skips_the_earlier_records_that_a_repair_restores_meanwhile
"""A Read with from_time returns earlier records while a corrupt block waits for its repair from a tail.

Steps, on 4 nodes with one group and default settings:
1. Append a record, and cut the racks. Append 40 small records, and then 80 MB, so that the survivor writes a checkpoint.
2. Flip one bit in the survivor's block with record 30. --control leaves that out.
3. Heal the cut. For 12 s, repeat a Read and a History from the timestamp of record 30, and a History until it.

Expected: each reply has exactly the records of its time range. Duration: about 30 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import create_stub, grpc, log_pb2, report_result, wait_until

MEMO = b"memo of record 030"
READ_DURATION_S = 12


def append_value(cluster, value, key=b""):
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[{"key": key, "value": value}])
    return cluster.call_with_retries("Append", request, node_ids=[0]).first_offset


def list_offset_ranges(address, query):
    """Repeats query for READ_DURATION_S, and returns the lowest and the highest offset of each reply."""
    (name, request), stub = query, create_stub(address)
    deadline, offset_ranges = time.monotonic() + READ_DURATION_S, set()
    while time.monotonic() < deadline:
        try:
            if name == "Read":
                records = stub.Read(request, timeout=0.3).records
            else:
                page = stub.History(request, timeout=0.3)
                records = [] if page.HasField("next_cursor") else [change.record for change in page.changes]
            if offsets := [record.offset for record in records]:
                offset_ranges.add((min(offsets), max(offsets)))
        except grpc.RpcError:
            pass
        time.sleep(0.01)
    return sorted(offset_ranges)


with DiskCluster(4, ["shard.preferred_rack=rack-a"]) as cluster:
    cluster.start_led_by_node_0()
    append_value(cluster, b"before the cut")
    cluster.set_rack_cut(True)
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects the group after 20 s"
    offsets = []
    for number in range(40):
        offsets.append(append_value(cluster, b"memo of record %03d" % number, b"account"))
        time.sleep(0.05)
    request = log_pb2.ReadRequest(group=0, from_offset=offsets[30], max_records=1)
    from_time = cluster.call_with_retries("Read", request, node_ids=[0]).records[0].timestamp
    for _ in range(90):
        append_value(cluster, os.urandom(900_000))
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    (path,) = (path for path in (cluster.directory / "node-0").glob("*.data") if MEMO in path.read_bytes())
    if not IS_CONTROL:
        flip_bit(path, path.read_bytes().index(MEMO))

    cluster.set_rack_cut(False)
    queries = [
        ("Read", log_pb2.ReadRequest(group=0, from_time=from_time, max_records=1)),
        ("History from", log_pb2.HistoryRequest(group=0, key=b"account", from_time=from_time)),
        ("History until", log_pb2.HistoryRequest(group=0, key=b"account", to_time=from_time)),
    ]
    with ThreadPoolExecutor(3) as executor:
        offset_ranges = list(executor.map(list_offset_ranges, [cluster.endpoints[0]] * 3, queries))
    cluster.print_log_lines("given up")

assert all(offset_ranges), f"a query has had no reply in {READ_DURATION_S} s: {offset_ranges}"
names = [name for name, _ in queries]
expected_ranges = [[(offsets[30], offsets[30])], [(offsets[30], offsets[39])], [(offsets[0], offsets[29])]]
report_result(
    f"the replies have the offsets {dict(zip(names, expected_ranges))}",
    f"the replies have the offsets {dict(zip(names, offset_ranges))}",
    offset_ranges == expected_ranges,
)
