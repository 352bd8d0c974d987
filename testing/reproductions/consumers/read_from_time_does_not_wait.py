# Covered by: read_from_a_time_waits_for_the_first_record_from_that_time
"""A `Read` with `from_time` and `wait_ms` must wait for a record at the leader, without repeated calls.

Steps, on 2 nodes with default settings and no fault:
1. Append one record, and take a time after it.
2. Call `Read` with that `from_time`, `from_offset` 0 and `wait_ms` 5,000 at the leader. Append a record after 1 s.
3. Repeat that at the other node, which forwards the call, without an append. Count the reads at the leader.
--control sets `from_offset` to the end of the log instead.

Expected: the first call returns the new record, and the second causes at most 20 reads. Duration: about 10 s.
"""

import sys
import threading
import time

from support import LocalCluster, create_payment, create_stub, get_leader, log_pb2, report_result

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    leader_id = get_leader(stubs[0])
    leader, follower = stubs[leader_id], stubs[1 - leader_id]

    def create_request():
        offset = leader.Append(create_payment(0), timeout=5).first_offset
        time.sleep(0.2)
        from_offset = offset + 1 if "--control" in sys.argv else 0
        return log_pb2.ReadRequest(group=0, from_offset=from_offset, from_time=int(time.time() * 1000), wait_ms=5000)

    def count_reads():
        return cluster.get_metrics(leader_id).get('call_duration_seconds_count{method="read"}', 0)

    request, timer = create_request(), threading.Timer(1, lambda: leader.Append(create_payment(0), timeout=5))
    timer.start()
    start_time = time.monotonic()
    record_count = len(leader.Read(request, timeout=10).records)
    duration_ms = (time.monotonic() - start_time) * 1000
    timer.join()

    request, initial_count = create_request(), count_reads()
    assert initial_count > 0, "the leader's metrics count no read"
    follower.Read(request, timeout=10)
    read_count = count_reads() - initial_count
report_result(
    "1 record from the leader, and at most 20 reads for the forwarded call",
    f"{record_count} records after {duration_ms:.0f} ms, and {read_count:.0f} reads for the forwarded call",
    record_count == 1 and read_count <= 20,
)
