# Expected failure: see journal/ledger/rebuild-stops-nothing.md.
"""If the rack with a dead or empty node wins a cut, the credits of that node's groups wait for the heal.

Steps, on 6 nodes. Group N is on the nodes 2N and 2N + 1:
1. Kill node 0, so that only node 1 of rack b can lead group 0. --control omits that.
2. A client writes to group 1 through node 2. Cut the racks, so that only rack a has a writer.
3. Pay from group 0 to group 1.

Expected: the credit is applied within 15 s. Duration: about 30 s.
"""

import threading
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, create_payment, grpc, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")


def write_through_rack_a():
    while not stop_event.wait(0.005):
        try:
            cluster.stubs[2].Append(create_payment(1), timeout=1)
        except grpc.RpcError:
            pass


with LedgerCluster(3) as cluster:
    cluster.send_transfer(b"order-1", BANK, SHOP, 1)
    cluster.run_command("cluster", "move-leader", 1, "--to", 2, check=False)
    if not IS_CONTROL:
        cluster.inject_fault("kill", "--target", "node:0")
    stop_event = threading.Event()
    thread = threading.Thread(target=write_through_rack_a, daemon=True)
    thread.start()
    time.sleep(4)
    cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
    time.sleep(3)
    cluster.send_transfer(b"order-2", BANK, SHOP, 100)
    is_applied = wait_until(lambda: cluster.get_balance(SHOP) == 101, 15)
    stop_event.set()
    thread.join()

report_result("the credit is applied", "it is applied" if is_applied else "it is pending after 15 s", is_applied)
