# Covered by: credit_sees_the_uncommitted_balance_that_replaces_a_large_value
"""A credit to a valid account is rejected, because the value that the account's key had before was larger than 16 KiB.

Steps, with 2 nodes, 2 groups and default settings. No fault is injected. For each of 200 keys of group 0:
1. Put a text of 20,000 bytes. With --control, it has 10,000 bytes.
2. At about the same time, put the balance 0, and send a credit from group 1.

Expected: a credit is rejected only if it precedes the put in the log, because only then is the value no balance.
Duration: about 10 s.
"""

import os
import sys
import time

from support import LocalCluster, create_stub, log_pb2, report_result

KEY_COUNT, TEXT_BYTES = 200, 10_000 if "--control" in sys.argv else 20_000


def create_request(group, **fields):
    return log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), **fields)


with LocalCluster(2, 2) as cluster:
    stub = create_stub(cluster.endpoints[0])
    for index in range(KEY_COUNT):
        key = b"account/%d" % index
        stub.Append(create_request(0, records=[{"key": key, "value": b"x" * TEXT_BYTES}]), timeout=5)
        transfer = {
            "payer": {"key": b"bank", "minimum": -KEY_COUNT},
            "credits": [{"group": 0, "key": key, "amount": 1}],
        }
        future = stub.Append.future(create_request(1, transfer=transfer, credit_wait_ms=3000), timeout=5)
        time.sleep(index % 20 / 10_000)
        stub.Append(create_request(0, records=[{"key": key, "value": b"0"}]), timeout=5)
        future.result()
    records = []
    while page := stub.Read(log_pb2.ReadRequest(group=0, from_offset=len(records)), timeout=5).records:
        records += page
    unreadable_count = sum(cluster.get_metrics(node_id)["unreadable_ledger_rows_total"] for node_id in range(2))

values, wrong_count = {}, 0
for record in records:
    values[record.key] = record.value
    wrong_count += values.get(record.system.hold.key) == b"0"
report_result(
    "no credit is rejected after the put of its account's balance",
    f"{wrong_count} of {KEY_COUNT} credits are rejected although the log has the balance 0 before them, and "
    f"unreadable_ledger_rows is {unreadable_count:.0f} without any corruption",
    wrong_count == 0,
)
