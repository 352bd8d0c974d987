# Covered by: leader_does_not_page_holds_by_the_id_prefix_of_a_restricted_caller
"""The paging of a scan of holds reveals the IDs of holds that the caller may not read.

1. `payments` authorizes an order as in docs/payment-service.md. The hold's ID is a random order ID of 32 hex digits.
2. A name that may only read and write `loyalty/` opens a hold of its own whose ID starts with a prefix, and scans the
   holds of that prefix with max_records = 1. The page is empty only if an earlier, hidden hold has the prefix too.
   That gives the ID digit by digit.
3. It appends a record of its own under the idempotency key `capture/ORDER`. `payments` then captures the hold.

Expected: the scans show nothing of the hold, so the capture succeeds: "use IDs that cannot be guessed" is the
documented protection. --control scans with the default max_records.
"""

import sys
import uuid

from access_support import GuardedCluster, call_method, get_result_name, is_error
from support import append_with_retries, create_payment, log_pb2, report_result

order, scan_count = uuid.uuid4().hex.encode(), 0


def has_matching_hold(stub, prefix):
    global scan_count
    scan_count += 1
    hold = {"payer": {"key": b"loyalty/1"}, "new_hold": {"id": prefix + b"-own", "amount": 1, "timeout_ms": 3_600_000}}
    stub.Append(log_pb2.AppendRequest(idempotency_key=prefix + b"-own", transfer=hold), timeout=10)
    max_records = 0 if "--control" in sys.argv else 1
    page = call_method(stub.Scan, log_pb2.ScanRequest(scope="SCAN_SCOPE_HOLDS", prefix=prefix, max_records=max_records))
    return not is_error(page) and not page.records


with GuardedCluster() as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("points", grants=[("read,write", "loyalty/"), ("id", "")])
    payments, points = (cluster.create_log_stub(name, 0) for name in ("payments", "points"))
    append_with_retries([payments], create_payment(0, key=b"card/alice", delta=100))
    hold = {"payer": {"key": b"card/alice"}, "new_hold": {"id": order, "amount": 30, "timeout_ms": 3_600_000}}
    payments.Append(log_pb2.AppendRequest(idempotency_key=b"authorize/" + order, transfer=hold), timeout=10)
    points.Append(create_payment(0, key=b"loyalty/1", delta=1000), timeout=10)

    found_id = b""
    while len(found_id) < len(order):
        digits = [bytes([digit]) for digit in b"0123456789abcdef"]
        digit = next((digit for digit in digits if has_matching_hold(points, found_id + digit)), None)
        if digit is None:
            break
        found_id += digit
    points.Append(create_payment(0, b"capture/" + found_id, key=b"loyalty/1"), timeout=10)

    capture = {"hold_id": order, "credits": [{"key": b"card/merchant", "amount": 30}]}
    request = log_pb2.AppendRequest(group=0, idempotency_key=b"capture/" + order, transfer=capture)
    result = call_method(payments.Append, request)

report_result(
    "the ID stays unknown, and the capture succeeds",
    f"{scan_count} scans gave {found_id.decode()!r} for the ID {order.decode()!r}; the capture: {get_result_name(result)}",
    found_id != order and not is_error(result),
)
