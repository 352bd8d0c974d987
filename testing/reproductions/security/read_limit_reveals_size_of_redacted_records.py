# Covered by: byte_limit_of_a_read_counts_only_readable_records
"""The limit max_bytes of a Read counts redacted records, and so reveals their exact size.

1. `payments` makes the balances of one account 7, 77 and so on up to seven digits, each after a record under `loyalty/`.
2. A read-only name that may read only `loyalty/` reads from its own record with growing max_bytes, until the reply
   includes the next, redacted record.

Expected: a redacted record has "only its offset and times", so that limit does not depend on the balance.
--control writes the same balance each time.
"""

import sys

from access_support import GuardedCluster
from support import append_with_retries, log_pb2, report_result


def put_value(stub, key, value):
    return append_with_retries([stub], log_pb2.AppendRequest(records=[{"key": key, "value": value}])).first_offset


def find_min_limit(stub, offset):
    requests = (log_pb2.ReadRequest(from_offset=offset, max_bytes=max_bytes) for max_bytes in range(1, 64))
    return next((request.max_bytes for request in requests if len(stub.Read(request, timeout=10).records) > 1), None)


with GuardedCluster() as cluster:
    cluster.issue_certificate("payments")
    cluster.issue_certificate("points", "read-only", [("read", "loyalty/")])
    payments, points, limits = *(cluster.create_log_stub(name, 0) for name in ("payments", "points")), []
    for digit_count in range(1, 8):
        offset = put_value(payments, b"loyalty/1", b"1")
        put_value(payments, b"card/alice", b"7" * (1 if "--control" in sys.argv else digit_count))
        limits.append(find_min_limit(points, offset))

report_result("one limit for all balances", f"the limits for 1 to 7 digits are {limits}", len(set(limits)) == 1)
