# Covered by: request_that_would_not_fit_into_a_forwarded_batch_is_refused
"""A request within the message limit breaks the link on which a node forwards the calls of all its clients.

1. Start four nodes. One client sends payments to a node that has no replica of their group.
2. A name that may only transfer within `shop/` sends the same node 60 transfers, one at a time. Each is a message of
   exactly 4 MiB, most of it in hold_key_prefixes, and passes the validation.

Expected: the transfers are served or get INVALID_ARGUMENT, and no payment of the other client fails.
--control makes each transfer 1 KiB smaller.
"""

import sys
from collections import Counter

from access_support import GuardedCluster, PaymentLoad, call_method, get_result_name
from support import append_with_retries, create_payment, log_pb2, report_result

MESSAGE_BYTES = (4 << 20) - (1024 if "--control" in sys.argv else 0)

transfer = {"payer": {"key": b"shop/a"}, "credits": [{"group": 0, "key": b"shop/b", "amount": 1}]}
request = log_pb2.AppendRequest(group=0, idempotency_key=b"order-1", transfer=transfer)
request.transfer.hold_key_prefixes.append(bytes(4_000_000))
request.transfer.hold_key_prefixes[0] += bytes(MESSAGE_BYTES - request.ByteSize())
assert request.ByteSize() == MESSAGE_BYTES

with GuardedCluster(4, 4) as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("shop", grants=[("transfer-in,transfer-out", "shop/"), ("id", "")])
    cluster.wait_until_paired()
    placement = cluster.create_log_stub("payments", 0).GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups[0]
    entry_id = min({0, 1, 2, 3} - {placement.primary_node_id, placement.secondary_node_id})
    payments, shop = (cluster.create_log_stub(name, entry_id) for name in ("payments", "shop"))
    append_with_retries([payments], create_payment(0))
    with PaymentLoad(payments, 0) as load:
        results = [call_method(shop.Append, request) for _ in range(60)]

print(f"the last transfer: {results[-1].message}")
transfer_counts, payment_counts = Counter(map(get_result_name, results)), load.count_results()
report_result(
    "no payment of the other client fails, and no transfer gets UNAVAILABLE",
    f"payments {dict(payment_counts)}, transfers {dict(transfer_counts)}",
    set(payment_counts) == {"OK"} and "UNAVAILABLE" not in transfer_counts,
)
