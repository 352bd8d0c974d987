# Covered by: name_with_a_grant_of_ids_uses_no_other_idempotency_key_or_hold_id
"""A name that is confined to `loyalty/` makes the payments of another name fail, by using their key or hold ID first.

Steps, on 2 nodes with TLS and default settings:
1. `points` may credit and debit `loyalty/`. It uses the idempotency key `order-1` and the hold ID `order-2`.
   With --control, it uses `points-1` and `points-2`. With --grant-ids, it has a grant of `id` on `points-`.
2. `payments`, which has no access list, uses the same key and the same hold ID for the account `card/1`.

Expected: both calls of `payments` succeed. Duration: about 5 s.
"""

import sys

from access_support import call_method, is_error
from api_support import TlsCluster
from ledger_support import NO_MINIMUM
from support import IS_CONTROL, create_payment, log_pb2, log_pb2_grpc, report_result


def send_requests(name, account, id_prefix):
    """Returns the outcomes of a payment and of a hold."""
    cluster.issue_certificate(name, "client")
    stub = log_pb2_grpc.LogStub(cluster.create_channel(0, name))
    hold = {"id": id_prefix + b"-2", "amount": 1, "timeout_ms": 600_000}
    transfer = {"payer": {"key": account, "minimum": NO_MINIMUM}, "new_hold": hold}
    requests = [
        create_payment(0, id_prefix + b"-1", account),
        log_pb2.AppendRequest(group=0, idempotency_key=name.encode() + b"-hold", transfer=transfer),
    ]
    results = [call_method(stub.Append, request) for request in requests]
    return [log_pb2.ErrorCode.Name(result.code) if is_error(result) else "applied" for result in results]


with TlsCluster() as cluster:
    cluster.run_command("cluster", "access", "grant", "points", "credit,debit", "--prefix", "loyalty/")
    if "--grant-ids" in sys.argv:
        cluster.run_command("cluster", "access", "grant", "points", "id", "--prefix", "points-")
    print("points:", send_requests("points", b"loyalty/1", b"points" if IS_CONTROL else b"order"))
    outcomes = send_requests("payments", b"card/1", b"order")

report_result("the payment and the hold are applied", outcomes, outcomes == ["applied", "applied"])
