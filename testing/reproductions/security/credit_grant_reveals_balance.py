# Covered by: change_of_a_hidden_balance_gets_a_new_limit_in_each_attempt
"""A name with only the grant credit raises a balance to its limit, which reveals it and blocks every later credit.

Steps, on 2 nodes with TLS and default settings:
1. The account `loyalty/1` has 170,320. `points` may credit `loyalty/`, or with --control only `bonus/`.
2. It adds 2^52 until that overflows, and then each smaller power of two once.
3. The owner credits 1.

Expected: the sum of the applied amounts does not give the balance. Duration: about 5 s.
"""

from access_support import call_method, is_error
from api_support import TlsCluster
from support import IS_CONTROL, append_with_retries, create_payment, log_pb2, log_pb2_grpc, report_result

MAX_BALANCE, BALANCE, ACCOUNT = 2**63 - 1, 170_320, b"loyalty/1"

with TlsCluster() as cluster:
    for name in ("payments", "points"):
        cluster.issue_certificate(name, "client")
    owner_stub, stub = (log_pb2_grpc.LogStub(cluster.create_channel(0, name)) for name in ("payments", "points"))
    append_with_retries([owner_stub], create_payment(0, key=ACCOUNT, delta=BALANCE))
    cluster.run_command(
        "cluster", "access", "grant", "points", "credit", "--prefix", "bonus/" if IS_CONTROL else "loyalty/"
    )
    added_amount = 0
    for amount in (2**exponent for exponent in range(62, -1, -1)):
        records = [{"key": ACCOUNT, "add": {"delta": min(amount, 2**52)}}] * max(1, amount >> 52)
        if not is_error(call_method(stub.Append, log_pb2.AppendRequest(group=0, records=records))):
            added_amount += amount
    result = call_method(owner_stub.Append, create_payment(0, key=ACCOUNT))

outcome = log_pb2.ErrorCode.Name(result.code) if is_error(result) else "applied"
report_result(
    f"the computed balance is not {BALANCE}",
    f"the computed balance is {MAX_BALANCE - added_amount}, and the owner's next credit is {outcome}",
    MAX_BALANCE - added_amount != BALANCE,
)
