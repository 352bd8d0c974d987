# Covered by: late_attempt_undoes_no_later_call
"""A late attempt of an acknowledged commit must not undo a later rewind.

Steps, on 2 nodes with default settings:
1. Append 100 records.
2. Delay the traffic from clients to the leader by 2 s. --control omits this.
3. Commit offset 100 with the Python client, which repeats the call through the other replica, and succeeds.
4. Rewind the cursor to offset 0 to process the records again. That succeeds too.
5. After 4 s, heal the delay and start a consumer at the cursor.

Expected: the cursor is at offset 0, and the consumer gets all 100 records. Duration: about 10 s.
"""

import sys
import time

from support import LocalCluster, create_stub, get_leader, report_result
from twinlog_client import Client, NewRecord

RECORD_COUNT = 100

with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    for index in range(RECORD_COUNT):
        client.append([NewRecord.put("payment", str(index))], group=0)
    leader_id = get_leader(create_stub(cluster.endpoints[0]))
    if "--control" not in sys.argv:
        cluster.inject_fault("delay", "--from", "clients", "--to", f"node:{leader_id}", "--one-way", "--delay-ms", 2000)
    assert client.commit_cursor("billing", (0, RECORD_COUNT, 1)).offset == RECORD_COUNT, "the commit has another offset"
    assert client.commit_cursor("billing", (0, 0, 1), rewind=True).offset == 0, "the rewind has another offset"
    time.sleep(4)
    cluster.run_command("local", "heal")
    offset = client.list_cursors(0).cursors[0].offset
    client.append([NewRecord.put("end", "")], group=0)
    delivered_count = 0
    for page in client.consume(cursor="billing"):
        delivered_count += sum(record.key == b"payment" for record in page.records)
        if page.next_position[1] > RECORD_COUNT:
            break
report_result(
    f"the cursor is at offset 0, and the consumer gets {RECORD_COUNT} records",
    f"the cursor is at offset {offset}, and the consumer gets {delivered_count} records",
    delivered_count == RECORD_COUNT,
)
