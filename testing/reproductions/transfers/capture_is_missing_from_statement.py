# Covered by: statement_of_a_closed_account_has_the_ends_of_its_holds
"""The statement of a closed account shows a hold, but neither its capture nor its payee.

Steps, on 2 nodes with 1 group and default settings:
1. Pay 50 to alice, and reserve all of it with a hold.
2. Close the account as documented: delete it at balance 0 with a `key_version` condition. A refusal is accepted.
   --control omits this.
3. Capture the hold for the shop, and read the history of alice.

Expected: a change of alice names the captured hold and the credit to the shop. Duration: about 5 s.
"""

from ledger_support import NO_MINIMUM, FundedLedgerCluster
from support import IS_CONTROL, describe_error, grpc, log_pb2, report_result

ALICE, SHOP = (0, b"alice"), (0, b"shop")

with FundedLedgerCluster(1) as cluster:

    def append(idempotency_key, **fields):
        request = log_pb2.AppendRequest(group=0, idempotency_key=idempotency_key, **fields)
        return cluster.call_with_retries("Append", request)

    cluster.send_transfer(b"deposit", (0, b"bank"), ALICE, 50, NO_MINIMUM)
    hold = {"id": b"order-1", "amount": 50, "timeout_ms": 600_000}
    append(b"reserve", transfer={"payer": {"key": b"alice"}, "new_hold": hold})
    if not IS_CONTROL:
        record = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[b"alice"])).results[0].record
        assert record.value == b"0", f"alice has {record.value}"
        condition = {"key_version": {"key": b"alice", "version": record.offset}}
        try:
            append(b"close", records=[{"key": b"alice", "tombstone": True}], conditions=[condition])
        except grpc.RpcError as error:
            print(f"the deletion is refused: {describe_error(error)}")
    append(b"capture", transfer={"hold_id": b"order-1", "credits": [{"group": 0, "key": b"shop", "amount": 50}]})
    assert cluster.get_balance(SHOP) == 50, "the capture has not paid the shop"
    changes = cluster.call_with_retries("History", log_pb2.HistoryRequest(group=0, key=b"alice")).changes

keys = [change.idempotency_key.decode() for change in reversed(changes)]
has_payee = any(credit.key == b"shop" for change in changes for credit in change.credits)
report_result("a change of alice names the shop", f"the changes of alice are {keys}; has_payee={has_payee}", has_payee)
