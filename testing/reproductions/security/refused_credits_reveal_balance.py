# Covered by: each_request_needs_exactly_its_grants
"""A name with only the grant credit finds an exact balance from the failed_index of refused appends, and changes nothing.

With --control, the name has `transfer-in` instead.
"""

from access_support import AccessCluster, call_method, is_denied
from support import IS_CONTROL, append_with_retries, create_payment, log_pb2, report_result

MAX_BALANCE, BALANCE = 2**63 - 1, 170_320

with AccessCluster(1) as cluster:
    append_with_retries(cluster.create_stubs("payments"), create_payment(0, key=b"loyalty/1", delta=BALANCE))
    stub = cluster.create_stubs("points", "client", "transfer-in" if IS_CONTROL else "credit", "loyalty/")[0]
    lower_bound, upper_bound = 0, 2**40
    while lower_bound < upper_bound:
        middle = (lower_bound + upper_bound) // 2
        records = [{"key": b"loyalty/1", "add": {"delta": delta}} for delta in (MAX_BALANCE - middle, MAX_BALANCE)]
        error = call_method(stub.Append, log_pb2.AppendRequest(group=0, records=records))
        if is_denied(error):
            break
        assert error.code == log_pb2.ERROR_CODE_BALANCE_OVERFLOW, error
        lower_bound, upper_bound = (middle + 1, upper_bound) if error.failed_index == 0 else (lower_bound, middle)

report_result("the balance stays unknown", f"the balance is in {lower_bound}..={upper_bound}", lower_bound != BALANCE)
