# Expected failure: see journal/clients/late-cursor-calls.md.
"""A commit without a `cursor_version` that is delayed on the client's link undoes a later rewind.

Steps, on 2 nodes with 1 group and default settings:
1. Append a record. Block a TCP proxy before the leader, and commit offset 1 through it. --control does not block it.
2. Repeat the commit directly, and rewind the cursor to offset 0. Both succeed.
3. Unblock the proxy.

Expected: the cursor is at offset 0. Duration: about 5 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import create_stub, log_pb2, report_result
from witness_support import PROXY_PORT, TcpProxy

COMMIT = log_pb2.CommitCursorRequest(group=0, name="billing", offset=1, generation=1)
REWIND = log_pb2.CommitCursorRequest(group=0, name="billing", offset=0, generation=1, rewind=True)

with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 1)
    proxy = TcpProxy((cluster.host, PROXY_PORT), (cluster.host, cluster.CLIENT_PORT))
    proxy.is_blocked = not IS_CONTROL
    first_attempt = create_stub(f"{cluster.host}:{PROXY_PORT}").CommitCursor.future(COMMIT)
    time.sleep(2)
    stub = create_stub(cluster.endpoints[0])
    for request in (COMMIT, REWIND):
        assert stub.CommitCursor(request, timeout=5).offset == request.offset, f"the cursor differs from {request}"
    proxy.is_blocked = False
    print("the first attempt ends with the error", first_attempt.exception(timeout=20))
    offset = stub.ListCursors(log_pb2.ListCursorsRequest(group=0), timeout=5).cursors[0].offset

report_result("the cursor is at offset 0", f"the cursor is at offset {offset}", offset == 0)
