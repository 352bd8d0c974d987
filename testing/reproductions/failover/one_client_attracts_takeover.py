# Covered by: rack_with_the_writers_wins_against_the_preferred_one_with_readers
"""One client that still reaches the preferred rack makes it take over, so all clients of the other rack lose every group.

Steps, on 4 nodes with 16 groups and default settings:
1. All payments, up to 500 per second, come from clients that reach only rack-b.
2. One client reaches only rack-a, and reads 100 times per second. --control omits it.
3. Cut the racks. After 3 s, send a payment to each group through rack-b.

Expected: at least half of the groups accept it. Duration: about 15 s.
"""

import sys
import threading
import time

from namespace_support import list_failing_groups
from support import LocalCluster, create_payment, create_stub, log_pb2, report_result

GROUP_COUNT = 16
is_stopping = threading.Event()


def read_balances(stub):
    futures = []
    while not is_stopping.wait(0.01):
        futures.append(stub.Get.future(log_pb2.GetRequest(group=0, keys=[b"alice"]), timeout=1))


def send_payments(stubs):
    """Does not wait for replies, so that calls keep arriving during the failover."""
    futures = []
    while not is_stopping.wait(0.002):
        request = create_payment(len(futures) % GROUP_COUNT)
        futures.append(stubs[len(futures) // GROUP_COUNT % 2].Append.future(request, timeout=1))


with LocalCluster(4, GROUP_COUNT) as cluster:
    cluster.wait_until_paired()
    rack_b_stubs = [create_stub(endpoint) for endpoint in cluster.endpoints[1::2]]
    threads = [threading.Thread(target=send_payments, args=(rack_b_stubs,))]
    if "--control" not in sys.argv:
        threads.append(threading.Thread(target=read_balances, args=(create_stub(cluster.endpoints[0]),)))
    try:
        for thread in threads:
            thread.start()
        time.sleep(2)
        cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
        time.sleep(3)
    finally:
        is_stopping.set()
        for thread in threads:
            thread.join()
    failed_count = len(list_failing_groups(rack_b_stubs, GROUP_COUNT, 3))

report_result(
    "at most half of the groups fail",
    f"{failed_count} of {GROUP_COUNT} groups fail for the clients of rack-b",
    2 * failed_count <= GROUP_COUNT,
)
