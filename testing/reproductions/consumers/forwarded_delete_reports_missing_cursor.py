# Covered by: forwarded_deletion_with_an_unanswered_attempt_reports_that_the_cursor_existed
"""`delete_cursor` returns False for a cursor that it has deleted, if a forwarding node repeats the call at a failover.

Steps, on 2 nodes with default settings:
1. Cut the client off from the leader, so that the follower forwards its calls. --control omits this.
2. Delay the traffic from the leader to the follower by 30 ms, which only widens the window.
3. Each of 32 threads creates and deletes a cursor with a name of its own, in a loop. Kill the leader.

Expected: each deletion returns True, since nobody else deletes its cursor. Up to 3 attempts of about 12 s.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, LocalCluster, create_stub, get_leader, report_result
from twinlog_client import Client, NewRecord

THREAD_COUNT = 32


def delete_cursors(client, name, stop_event):
    results = []
    while not stop_event.is_set():
        time.sleep(random.uniform(0, 0.05))
        client.commit_cursor(name, (0, 1, 1))
        results.append(client.delete_cursor(name, 0))
    return results


def run_attempt():
    """Returns the results of all deletions."""
    with LocalCluster() as cluster, Client.connect(cluster.endpoints, timeout=20) as client:
        cluster.wait_until_paired()
        client.append([NewRecord.put("payment", "")], group=0)
        leader_id = get_leader(create_stub(cluster.endpoints[0]))
        leader, follower = f"node:{leader_id}", f"node:{1 - leader_id}"
        if not IS_CONTROL:
            cluster.inject_fault("cut", "--from", "clients", "--to", leader)
        for _ in range(20):
            client.list_cursors(0)
            time.sleep(0.2)
        cluster.inject_fault("delay", "--from", leader, "--to", follower, "--one-way", "--delay-ms", 30)
        stop_event = threading.Event()
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            futures = [executor.submit(delete_cursors, client, f"c{i}", stop_event) for i in range(THREAD_COUNT)]
            try:
                time.sleep(1)
                cluster.inject_fault("kill", "--target", leader)
                time.sleep(3)
            finally:
                stop_event.set()
        return [result for future in futures for result in future.result()]


results = []
for _ in range(3):
    results += run_attempt()
    if not all(results):
        break
report_result("no False", f"{results.count(False)} of {len(results)} deletions returned False", all(results))
