# Covered by: overdraft_does_not_show_that_a_hidden_balance_covers_an_earlier_debit
"""A name with only the grant debit finds an exact balance from the failed_index of overdrafts, and leaves no record.

Steps, on 2 nodes with TLS and default settings:
1. The account `loyalty/1` has 170,320. `points` may debit `loyalty/`, or with --control only `bonus/`.
2. It bisects the balance with appends of two debits, of which the second always overdraws.

Expected: the balance stays unknown, or the attempts change the account. Duration: about 5 s.
"""

from access_support import call_method, is_error
from api_support import TlsCluster
from support import IS_CONTROL, append_with_retries, create_payment, log_pb2, log_pb2_grpc, report_result

BALANCE, ACCOUNT = 170_320, b"loyalty/1"

with TlsCluster() as cluster:
    for name in ("payments", "points"):
        cluster.issue_certificate(name, "client")
    owner_stub, stub = (log_pb2_grpc.LogStub(cluster.create_channel(0, name)) for name in ("payments", "points"))
    append_with_retries([owner_stub], create_payment(0, key=ACCOUNT, delta=BALANCE))
    cluster.run_command(
        "cluster", "access", "grant", "points", "debit", "--prefix", "bonus/" if IS_CONTROL else "loyalty/"
    )
    lower_bound, upper_bound = 0, 2**40
    while lower_bound < upper_bound:
        middle = (lower_bound + upper_bound + 1) // 2
        records = [{"key": ACCOUNT, "add": {"delta": -amount, "minimum": 0}} for amount in (middle, 2**50)]
        result = call_method(stub.Append, log_pb2.AppendRequest(group=0, records=records))
        if not is_error(result) or result.code != log_pb2.ERROR_CODE_OVERDRAFT:
            break
        lower_bound, upper_bound = (lower_bound, middle - 1) if result.failed_index == 0 else (middle, upper_bound)
    end_offset = owner_stub.Get(log_pb2.GetRequest(group=0, keys=[ACCOUNT]), timeout=5).end_offset

report_result(
    "the balance stays unknown",
    f"the balance is in {lower_bound}..={upper_bound}, and the log has {end_offset - 1} new records",
    lower_bound != BALANCE or end_offset > 1,
)
