# Expected failure: see journal/ledger/hidden-balances.md.
"""A name with only the grant debit finds an exact balance from the debits that succeed.

Steps, on 2 nodes with TLS and default settings:
1. The account `loyalty/1` has 170,320. `points` may debit `loyalty/`, or with --control only `bonus/`.
2. It debits each power of two in descending order, and adds up the amounts that apply.

Expected: that sum is not the balance. Duration: about 5 s.
"""

from access_support import GuardedCluster, call_method, is_error
from support import IS_CONTROL, append_with_retries, create_payment, report_result

BALANCE, ACCOUNT = 170_320, b"loyalty/1"

with GuardedCluster() as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("points", grants=[("debit", "bonus/" if IS_CONTROL else "loyalty/"), ("id", "points-")])
    append_with_retries([cluster.create_log_stub("payments", 0)], create_payment(0, key=ACCOUNT, delta=BALANCE))
    stub, debited_amount = cluster.create_log_stub("points", 0), 0
    for exponent in reversed(range(24)):
        debit = create_payment(0, b"points-%d" % exponent, ACCOUNT, -(2**exponent))
        debit.records[0].add.minimum = 0
        debited_amount += 0 if is_error(call_method(stub.Append, debit)) else 2**exponent

report_result("the balance stays unknown", f"the applied debits total {debited_amount}", debited_amount != BALANCE)
