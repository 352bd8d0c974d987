# Covered by: system_record_without_a_key_has_a_writer_only_for_a_reader_of_all_keys
"""A reader of one prefix sees which certificate has opened each hold on the keys that it may not read.

1. `fraud-team` opens a hold on card/alice.
2. A read-only name that may read only `loyalty/` reads the log with Read, Subscribe and Consume.

Expected: the records of that append come "with only their offset and times", so none has a writer.
--control makes a plain transfer instead of the hold.
"""

import sys

from access_support import GuardedCluster
from support import append_with_retries, create_payment, log_pb2, report_result

transfer = {"payer": {"key": b"card/alice"}, "new_hold": {"id": b"case-17", "amount": 30, "timeout_ms": 3_600_000}}
if "--control" in sys.argv:
    transfer = {"payer": {"key": b"card/alice"}, "credits": [{"key": b"card/bob", "amount": 30}]}

with GuardedCluster() as cluster:
    cluster.issue_certificate("fraud-team")
    cluster.issue_certificate("points", "read-only", [("read", "loyalty/")])
    writer, reader = (cluster.create_log_stub(name, 0) for name in ("fraud-team", "points"))
    append_with_retries([writer], create_payment(0, key=b"card/alice", delta=100))
    writer.Append(log_pb2.AppendRequest(idempotency_key=b"case-17", transfer=transfer), timeout=10)
    consumed_pages = (page for reply in reader.Consume(log_pb2.ConsumeRequest(), timeout=10) for page in reply.pages)
    pages = {
        "Read": reader.Read(log_pb2.ReadRequest(group=0), timeout=10),
        "Subscribe": next(reader.Subscribe(log_pb2.SubscribeRequest(group=0), timeout=10)),
        "Consume": next(page for page in consumed_pages if page.records),
    }

assert all(len(page.records) >= 3 for page in pages.values()), pages
writers = {
    method: [(record.offset, record.writer) for record in page.records if record.writer]
    for method, page in pages.items()
}
report_result("no record has a writer", f"offsets and writers: {writers}", not any(writers.values()))
