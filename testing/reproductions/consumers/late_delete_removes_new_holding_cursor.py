# Covered by: late_attempt_undoes_no_later_call
"""A late attempt of an acknowledged deletion must not delete a cursor that was created afterwards.

Steps, on 2 nodes with default settings:
1. Append 100 records, and create the holding cursor `archive`.
2. Delay the traffic from clients to the leader by 2 s. --control omits this.
3. Delete the cursor with the Python client, which repeats the call through the other replica, and succeeds.
4. Create the holding cursor again at offset 0. That succeeds too.
5. After 4 s, heal the delay and trim the group to its end.

Expected: the cursor exists, and the trim fails with HELD_BY_CURSOR. Duration: about 10 s.
"""

import sys
import time

from support import LocalCluster, create_stub, get_leader, report_result
from twinlog_client import Client, NewRecord, TwinlogError

RECORD_COUNT = 100

with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    for index in range(RECORD_COUNT):
        client.append([NewRecord.put("", str(index))], group=0)
    client.commit_cursor("archive", (0, 50, 1), holding=True)
    leader_id = get_leader(create_stub(cluster.endpoints[0]))
    if "--control" not in sys.argv:
        cluster.inject_fault("delay", "--from", "clients", "--to", f"node:{leader_id}", "--one-way", "--delay-ms", 2000)
    client.delete_cursor("archive", 0, holding=True)
    assert client.commit_cursor("archive", (0, 0, 1), holding=True).offset == 0, "the new cursor has another offset"
    time.sleep(4)
    cluster.run_command("local", "heal")
    cursor_count = len(client.list_cursors(0).cursors)
    try:
        trim_result = f"start_offset {client.trim(0, RECORD_COUNT).start_offset}"
    except TwinlogError as error:
        trim_result = error.code
report_result(
    "1 cursor, and the trim returns HELD_BY_CURSOR",
    f"{cursor_count} cursors, and the trim returns {trim_result}",
    trim_result == "HELD_BY_CURSOR",
)
