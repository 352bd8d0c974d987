# Covered by: repeated_deletion_reports_that_the_cursor_existed
"""`delete_cursor` must return true if the cursor existed at the call, also after a retry of the client.

Steps, on 2 nodes with default settings:
1. Create a cursor.
2. Drop the traffic from the leader to the clients. --control omits this.
3. Call `delete_cursor`. The client repeats the call through the other replica.

Expected: it returns True, or fails with an unknown outcome. Duration: about 5 s.
"""

import sys

from support import LocalCluster, create_stub, get_leader, report_result
from twinlog_client import Client, TwinlogError

with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    leader_id = get_leader(create_stub(cluster.endpoints[0]))
    client.commit_cursor("billing", (0, 0, 1))
    if "--control" not in sys.argv:
        cluster.inject_fault("cut", "--from", f"node:{leader_id}", "--to", "clients", "--one-way")
    try:
        result = client.delete_cursor("billing", 0)
    except TwinlogError as error:
        assert not error.not_applied, f"the call has failed: {error}"
        result = "an unknown outcome"
    cursor_count = len(client.list_cursors(0).cursors)
report_result("True", f"{result}, and {cursor_count} cursors remain", result is not False)
