# Covered by: time_after_the_last_trimmed_record_is_not_trimmed
"""A read from a time after a trim fails as trimmed, and a complete statement is marked as incomplete.

Steps, with default settings and no fault:
1. Append 20 payments and a record without a key, and trim all of them.
2. Wait for a second, and take the time T. Every trimmed record, and the trim itself, is older than T.
3. Wait for another second, and append one payment.
4. Call Read, Subscribe and History with from_time = T.

Expected: Read and Subscribe return the new payment, and History returns it without `trimmed` (A25, A41).
--control trims one record less, so the log retains a record from before T.
"""

import sys
import time

from support import (
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
)

PAYMENT_COUNT = 20


def list_offsets(read_page):
    """Returns the offsets of the page that read_page returns, or the name of its error."""
    try:
        return [record.offset for record in read_page().records]
    except grpc.RpcError as rpc_error:
        return get_error_name(rpc_error)


with ProcessCluster(node_count=2) as cluster:
    cluster.start_cluster(group_count=1)
    stub = create_stub(cluster.endpoints[0])
    for _ in range(PAYMENT_COUNT):
        append_with_retries([stub], create_payment(0))
    append_with_retries([stub], log_pb2.AppendRequest(group=0, records=[log_pb2.NewRecord(value=b"end of day")]))
    before_offset = PAYMENT_COUNT if "--control" in sys.argv else PAYMENT_COUNT + 1
    stub.Trim(log_pb2.TrimRequest(group=0, before_offset=before_offset), timeout=10)
    time.sleep(1)
    from_time = time.time_ns() // 10**6
    time.sleep(1)
    offset = append_with_retries([stub], create_payment(0)).first_offset
    time.sleep(3)

    history = stub.History(log_pb2.HistoryRequest(group=0, key=b"alice", from_time=from_time), timeout=10)
    got = {
        "Read": list_offsets(lambda: stub.Read(log_pb2.ReadRequest(group=0, from_time=from_time), timeout=10)),
        "Subscribe": list_offsets(
            lambda: next(stub.Subscribe(log_pb2.SubscribeRequest(group=0, from_time=from_time), timeout=10))
        ),
        "History": [change.record.offset for change in history.changes],
        "trimmed": history.trimmed,
    }
    expected = {"Read": [offset], "Subscribe": [offset], "History": [offset], "trimmed": False}
    report_result(expected, got, got == expected)
