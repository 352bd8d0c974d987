# Covered by: cursor_that_a_forced_recovery_has_lost_stops_its_consumer
"""After a group has restarted empty, a consumer with a cursor gets no error, although its processed records are lost.

Steps, on 2 nodes with 1 group and default settings:
1. Append 10 records, and commit the cursor `billing` at offset 10.
2. Both nodes lose their disks, and `cluster recover` restarts the group empty.
   With --control, node 1 is down, and only node 0 loses its disk, with a further record.
3. Append 3 records, and start the consumer.

Expected: the consumer ends with GENERATION_MISMATCH. Duration: about 15 s.
"""

import time

from ledger_support import FundedLedgerCluster
from support import IS_CONTROL, append_with_retries, create_payment, get_error_name, grpc, log_pb2, report_result

with FundedLedgerCluster(1) as cluster:
    for _ in range(10):
        append_with_retries(cluster.stubs, create_payment(0))
    cluster.call_with_retries("CommitCursor", log_pb2.CommitCursorRequest(group=0, name="billing", offset=10))
    cluster.inject_fault("kill" if IS_CONTROL else "wipe", "--target", "node:1")
    append_with_retries(cluster.stubs, create_payment(0))
    cluster.lose_rack_a()
    assert cluster.recover_group_0().returncode == 0, "`cluster recover` has failed"
    cluster.wait_until_paired()
    for _ in range(3):
        append_with_retries(cluster.stubs, create_payment(0))
    time.sleep(1)
    try:
        replies = cluster.stubs[1].Consume(log_pb2.ConsumeRequest(cursor="billing"), timeout=10)
        page = next(page for reply in replies for page in reply.pages if page.records)
        answer = f"no error, and the offsets {[record.offset for record in page.records]} of a new generation"
        replies.cancel()
    except grpc.RpcError as error:
        answer = get_error_name(error)

report_result("GENERATION_MISMATCH", answer, answer == "GENERATION_MISMATCH")
