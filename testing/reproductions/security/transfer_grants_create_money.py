# Covered by: each_request_needs_exactly_its_grants
"""A name with only transfer-out and transfer-in pays any amount out of nothing.

1. The account shop/till has 100. The name `shop` has transfer-out on `shop/` and transfer-in on `customer/`.
2. It pays 10^15 from shop/till to customer/1 with the minimum of an external account. It names another group than
   that of shop/till, so the debit goes to an unrelated key of the same name.
3. An unrestricted client reads both accounts by their keys, and withdraws the amount from customer/1 with minimum 0.

Expected: the transfer is refused, because "these two alone cannot create money", and money enters the ledger "through
a payer with a negative minimum". --control sends the transfer with the default minimum.
"""

import sys

from access_support import GuardedCluster, call_method, get_result_name, is_error
from support import log_pb2, report_result

AMOUNT, MINIMUM = 10**15, 0 if "--control" in sys.argv else -(2**63)


def create_transfer(idempotency_key, payer, payee, amount, minimum=0, group=None):
    transfer = {"payer": {"key": payer, "minimum": minimum}, "credits": [{"key": payee, "amount": amount}]}
    return log_pb2.AppendRequest(group=group, idempotency_key=idempotency_key, transfer=transfer, credit_wait_ms=5000)


def read_balance(stub, key):
    return int(stub.Get(log_pb2.GetRequest(keys=[key]), timeout=10).results[0].record.value or 0)


with GuardedCluster(2, 4) as cluster:
    cluster.issue_certificate("bank")
    cluster.issue_certificate("shop", grants=[("transfer-out", "shop/"), ("transfer-in", "customer/"), ("id", "")])
    cluster.wait_until_paired()
    bank, shop = (cluster.create_log_stub(name, 0) for name in ("bank", "shop"))
    bank.Append(create_transfer(b"deposit", b"external", b"shop/till", 100, -(2**63)), timeout=10)
    other_group = (bank.Get(log_pb2.GetRequest(keys=[b"shop/till"]), timeout=10).header.group + 1) % 4
    result = call_method(
        shop.Append, create_transfer(b"pay", b"shop/till", b"customer/1", AMOUNT, MINIMUM, other_group)
    )
    balances = {key.decode(): read_balance(bank, key) for key in (b"external", b"shop/till", b"customer/1")}
    withdrawal = call_method(bank.Append, create_transfer(b"withdraw", b"customer/1", b"external", AMOUNT))

report_result(
    "the transfer is refused, and the accounts sum to 0",
    f"the transfer: {get_result_name(result)}; the accounts: {balances}; the withdrawal: {get_result_name(withdrawal)}",
    is_error(result) and sum(balances.values()) == 0,
)
