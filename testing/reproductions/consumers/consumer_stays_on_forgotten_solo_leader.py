# Covered by: idle_watch_ends_only_at_a_solo_leader
"""A consumer stays on a solo leader that has been replaced, and gets neither the new records nor an error.

Steps, on 4 nodes with 1 group and default settings:
1. Append one record, and start a consumer of the client library, which reaches all nodes.
2. Cut the link between the leader, node 0, and its peer, so that it fences the peer. --control leaves out this step.
3. Cut node 0 from all nodes and the witness, but not from the clients. Node 1 takes over.
4. Append a record at node 1, and wait 30 s for the consumer.

Expected: the consumer delivers that record, or reports an error. Duration: 45 s.
"""

import queue
import threading
import time

from rollback_support import IS_CONTROL, FaultCluster, create_cut_rule
from support import report_result, wait_until
from twinlog_client import Client, TwinlogError

WAIT_S = 30


def consume_records(client, events):
    try:
        for page in client.consume():
            for record in page.records:
                events.put(f"offset {record.offset}")
    except TwinlogError as error:
        events.put(f"the error {error.code}")


def cut_from_node_0(cluster, node_id):
    cluster.set_faults(node_id, {"links": [create_cut_rule([cluster.get_peer_address(0), cluster.endpoints[0]])]})


with FaultCluster(4) as cluster:
    cluster.start_led_by_node_0()
    cluster.append_payment(0, 100)
    events = queue.Queue()
    with Client.connect(cluster.endpoints) as client:
        threading.Thread(target=consume_records, args=(client, events), daemon=True).start()
        assert events.get(timeout=10) == "offset 0", "the consumer has not delivered offset 0"
        time.sleep(2)
        if not IS_CONTROL:
            cluster.set_faults(0, {"links": [create_cut_rule([cluster.get_peer_address(1), cluster.endpoints[1]])]})
            cut_from_node_0(cluster, 1)
            is_solo = wait_until(lambda: cluster.get_metrics(0).get('led_groups{state="solo"}'), 10)
            assert is_solo, "node 0 has not fenced its peer after 10 s"
            time.sleep(1)
        cluster.set_cuts(0, peers=True, witness=True)
        for node_id in (1, 2, 3):
            cut_from_node_0(cluster, node_id)
        cluster.wait_until_leading(1)
        offset, start_time = cluster.append_payment(1, 50).first_offset, time.monotonic()
        try:
            event = events.get(timeout=WAIT_S)
        except queue.Empty:
            event = None
        duration_s = time.monotonic() - start_time
        print(f"a read of the same client returns the balance {client.get([b'alice'], group=0).records[0].value}")

report_result(
    f"the consumer delivers offset {offset}", f"it delivers {event or 'nothing'} after {duration_s:.1f} s", bool(event)
)
