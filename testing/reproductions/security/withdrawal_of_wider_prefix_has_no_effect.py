# Covered by: withdrawal_covers_narrower_prefixes
"""`cluster access withdraw` succeeds without any effect if its prefix is wider than that of the grant.

Steps:
1. Grant `points` read and debit on `loyalty/`.
2. Withdraw debit on the prefix '', which the help describes as all keys. --control withdraws it on `loyalty/`.
3. Debit `loyalty/alice` with the certificate `points`.

Expected: the withdrawal fails, as one with a narrower prefix does, or the debit is denied. Duration: about 5 s.
"""

from api_support import TlsCluster
from command_support import run_twinlog, summarize_output
from support import IS_CONTROL, create_payment, get_error_name, grpc, log_pb2_grpc, report_result

with TlsCluster() as cluster:
    cluster.issue_certificate("points", "client")
    cluster.run_command("cluster", "access", "grant", "points", "read,debit", "--prefix", "loyalty/")
    cluster.run_command("cluster", "access", "grant", "points", "id", "--prefix", "")
    withdraw_arguments = ["cluster", "access", "withdraw", "points", "debit", "--prefix"]
    print("narrower prefix:", summarize_output(run_twinlog(*withdraw_arguments, "loyalty/a", cluster=cluster)))
    result = run_twinlog(*withdraw_arguments, "loyalty/" if IS_CONTROL else "", cluster=cluster)
    stub = log_pb2_grpc.LogStub(cluster.create_channel(0, "points"))
    try:
        outcome = f"balances {stub.Append(create_payment(0, key=b'loyalty/alice', delta=-5), timeout=5).balances}"
    except grpc.RpcError as error:
        outcome = get_error_name(error)
report_result(
    "a failed withdrawal, or PERMISSION_DENIED",
    f"withdrawal: exit status {result.returncode}, {summarize_output(result)!r}; debit: {outcome}",
    result.returncode != 0 or outcome == "PERMISSION_DENIED",
)
