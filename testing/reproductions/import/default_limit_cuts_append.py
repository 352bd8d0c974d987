"""With default limits, Read and Subscribe cut a valid append whose bytes are mostly headers.

Steps:
1. Append 1,024 records, each with a header of 2,040 bytes, in one request.
2. Read and subscribe from offset 0, without max_records and max_bytes.

With --control, each header has 20 bytes.
Expected: both replies have all 1,024 records. docs/reference/api.md says that the default limits never cut an append.
Duration: about 2 s.
"""

from support import IS_CONTROL, LocalCluster, create_stub, log_pb2, report_result

RECORD_COUNT = 1024
HEADER_BYTES = 20 if IS_CONTROL else 2040

with LocalCluster() as cluster:
    stub = create_stub(cluster.endpoints[0])
    records = [
        {"key": b"k%d" % index, "headers": [{"key": "h", "value": b"x" * HEADER_BYTES}]}
        for index in range(RECORD_COUNT)
    ]
    stub.Append(log_pb2.AppendRequest(group=0, records=records), timeout=5)
    replies = {"Read": stub.Read(log_pb2.ReadRequest(group=0), timeout=5)}
    subscription = stub.Subscribe(log_pb2.SubscribeRequest(group=0), timeout=5)
    replies["Subscribe"] = next(reply for reply in subscription if reply.records)
    subscription.cancel()

report_result(
    "; ".join(f"{name} {RECORD_COUNT} records, incomplete=False" for name in replies),
    "; ".join(f"{name} {len(reply.records)} records, incomplete={reply.incomplete}" for name, reply in replies.items()),
    all(len(reply.records) == RECORD_COUNT for reply in replies.values()),
)
