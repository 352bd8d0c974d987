# Covered by: scan_returns_the_end_of_a_hold_whose_id_is_reused
"""The scan of a restricted name ends with a hold that is closed, if a key that it may not read has reused the hold's ID.

Steps, on 2 nodes with TLS and default settings, for the scopes `HOLDS` and `SNAPSHOT`:
1. `auditor` may read `eur/`. `eur/alice` has two holds. The first page of the auditor's scan returns the first, `order-1`.
2. Void `order-1`, and open a hold with that ID for `usd/alice`. --control gives the new hold another ID.
3. Read the other pages, and apply all in order.

Expected: `order-1` of `eur/alice` is closed in the result, as it is at the last page's `end_offset`. Duration: about 5 s.
"""

import os

from access_support import GuardedCluster
from support import IS_CONTROL, log_pb2, report_result

SCOPES = [(log_pb2.SCAN_SCOPE_HOLDS, b""), (log_pb2.SCAN_SCOPE_SNAPSHOT, b"eur/")]


def send_transfer(group, **transfer):
    request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), transfer=transfer)
    return payments.Append(request, timeout=10)


def open_hold(group, key, hold_id):
    send_transfer(
        group, payer={"key": key, "minimum": -100}, new_hold={"id": hold_id, "amount": 30, "timeout_ms": 10**6}
    )


def apply_next_page(request, holds):
    page = auditor.Scan(request, timeout=10)
    for record in page.records:
        if record.system.HasField("hold"):
            holds[record.system.hold.id] = record.system.hold.key
        else:
            holds.pop(record.system.closed_hold.id, None)
    request.cursor.CopyFrom(page.next_cursor)
    return page


with GuardedCluster(group_count=len(SCOPES)) as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("auditor", "read-only", [("read", "eur/")])
    payments, auditor = (cluster.create_log_stub(name, 0) for name in ("payments", "auditor"))
    stale_scopes = []
    for group, (scope, prefix) in enumerate(SCOPES):
        for hold_id in (b"order-1", b"order-2"):
            open_hold(group, b"eur/alice", hold_id)
        request, holds = log_pb2.ScanRequest(group=group, scope=scope, prefix=prefix, max_records=1), {}
        while not holds:
            assert apply_next_page(request, holds).HasField("next_cursor"), "the scan has ended before the void"
        assert holds == {b"order-1": b"eur/alice"}, holds

        void_offset = send_transfer(group, hold_id=b"order-1").first_offset
        open_hold(group, b"usd/alice", b"order-3" if IS_CONTROL else b"order-1")
        request.max_records = 0
        while (page := apply_next_page(request, holds)).HasField("next_cursor"):
            pass
        assert page.end_offset > void_offset, f"the scan ends at {page.end_offset}, and the void is at {void_offset}"
        print(f"{log_pb2.ScanScope.Name(scope)}: {holds} at end_offset {page.end_offset}")
        if b"order-1" in holds:
            stale_scopes.append(log_pb2.ScanScope.Name(scope))

report_result("no scan ends with the voided hold", f"it is open in the scans {stale_scopes}", not stale_scopes)
