# Covered by: name_with_a_grant_of_ids_uses_no_other_predictable_producer_id
"""A restricted name takes a producer ID under the `id` prefix of another name, if that ID has 32 hexadecimal digits.

Steps, on 2 nodes with TLS and default settings:
1. Grant `payments` the IDs `payments-` and the keys `card/`, and `points` the IDs `points-` and the keys `loyalty/`.
2. `points` appends with the producer ID `payments-` and the UUID of an order, and confirms sequence 1.
   --control uses a short order number instead of the UUID.
3. `payments` sends its first payment with that producer ID.

Expected: `points` is denied, and the payment applies. Duration: about 5 s.
"""

import uuid

from access_support import GuardedCluster, call_method, get_result_name
from support import IS_CONTROL, log_pb2, report_result

PRODUCER_ID = f"payments-{17 if IS_CONTROL else uuid.uuid4()}"


def send_payment(stub, key, **fields):
    records = [{"key": key, "add": {"delta": 1}}]
    request = log_pb2.AppendRequest(group=0, producer_id=PRODUCER_ID, records=records, **fields)
    return get_result_name(call_method(stub.Append, request))


with GuardedCluster() as cluster:
    cluster.issue_certificate("payments", grants=[("id", "payments-"), ("credit", "card/")])
    cluster.issue_certificate("points", grants=[("id", "points-"), ("credit", "loyalty/")])
    results = [
        send_payment(cluster.create_log_stub("points", 0), b"loyalty/1", sequence=2, confirmed_sequence=1),
        send_payment(cluster.create_log_stub("payments", 0), b"card/1", sequence=1),
    ]

expected = ["PERMISSION_DENIED", "OK"]
report_result(expected, results, results == expected)
