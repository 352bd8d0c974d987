# Covered by: expiry_of_many_holds_of_a_closed_account_leaves_room_for_the_other_records_of_its_entry
"""A leader logs an append of 1,025 records, which `Subscribe` cuts.

Steps, on 2 nodes with 1 group and default settings:
1. Reserve the whole balance of an account in 3,000 holds. Close the account, unless --control is set.
2. Stop both nodes until all holds are overdue, and start them again. Meanwhile clients try to void the last holds.

Expected: no append has over 1,024 records, and each reply of a subscription ends with a whole append. Duration: about 20 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import (
    IS_CONTROL,
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    grpc,
    log_pb2,
    report_result,
)

HOLD_COUNT, TIMEOUT_S = 3000, 12


def open_hold(index):
    transfer = {
        "payer": {"key": b"alice"},
        "new_hold": {"id": b"%d" % index, "amount": 1, "timeout_ms": 1000 * TIMEOUT_S},
    }
    append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=b"open/%d" % index, transfer=transfer))


def void_hold(index):
    request = log_pb2.AppendRequest(group=0, idempotency_key=b"void/%d" % index, transfer={"hold_id": b"%d" % index})
    try:
        append_with_retries(stubs, request)
    except grpc.RpcError as error:
        assert error.code().name == "FAILED_PRECONDITION", error


with ProcessCluster(2) as cluster, ThreadPoolExecutor(32) as executor:
    cluster.start_cluster(1)
    stubs = [create_stub(address) for address in cluster.endpoints]
    append_with_retries(stubs, create_payment(0, delta=HOLD_COUNT))
    list(executor.map(open_hold, range(HOLD_COUNT)))
    if not IS_CONTROL:
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, records=[{"key": b"alice", "tombstone": True}]))
    for name in ("node-0", "node-1"):
        cluster.stop_process(name)
    time.sleep(TIMEOUT_S + 2)
    for node_id in range(2):
        cluster.start_node(node_id)
    list(executor.map(void_hold, reversed(range(HOLD_COUNT - 600, HOLD_COUNT))))
    time.sleep(3)
    record_count, max_record_count, cut_count = 0, 0, 0
    for reply in stubs[0].Subscribe(log_pb2.SubscribeRequest(group=0), timeout=30):
        for record in reply.records:
            max_record_count = max(max_record_count, record_count := record_count + 1)
            record_count *= not record.last_in_append
        cut_count += bool(record_count)
        if reply.next_offset == reply.end_offset:
            break

report_result(
    "at most 1024 records in an append, and no reply ends inside one",
    f"up to {max_record_count} records in an append, and {cut_count} replies end inside one",
    max_record_count <= 1024 and not cut_count,
)
