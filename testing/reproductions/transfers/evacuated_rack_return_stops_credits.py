# Expected failure: see journal/ledger/credits-wait-for-both-racks.md.
"""After an evacuated rack has returned, a group's credits wait until the group has moved back.

Steps, on 4 nodes with short timeouts of the controller. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill rack b, and wait until both groups are paired within rack a.
2. Group 0 gets 60 MiB, which take a minute to copy. Rack b returns, and group 1 moves a replica there. --control omits the return.
3. Pay from group 0 to group 1.

Expected: the credit is applied within 15 s. Duration: about 40 s.
"""

import json
import os

from ledger_support import LedgerCluster
from support import IS_CONTROL, log_pb2, report_result, wait_until

BANK, SHOP = (0, b"bank"), (1, b"shop")
SETTINGS = [
    "controller.dead_node_timeout=5s",
    "controller.lost_rack_timeout=5s",
    "controller.poll_interval=1s",
    "storage.transfer_mb_per_s=1",
    "storage.checkpoint_mb=1",
]


def count_groups_in_one_rack():
    """Returns None unless both groups are paired."""
    if json.loads(cluster.run_command("cluster", "status", "--json", check=False))["groups"]["paired"] == 2:
        return sum(cluster.get_metrics(node_id)["groups_without_rack_redundancy"] for node_id in (0, 2))


with LedgerCluster(2, SETTINGS) as cluster:
    cluster.send_transfer(b"order-1", BANK, SHOP, 1)
    cluster.inject_fault("kill", "--target", "rack-b")
    assert wait_until(lambda: count_groups_in_one_rack() == 2, 60), "no pairs within rack a"
    for index in range(60):
        records = [{"key": b"filler/%d" % index, "value": os.urandom(1 << 20)}]
        cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, records=records))
    if not IS_CONTROL:
        cluster.run_command("local", "heal")
        assert wait_until(lambda: count_groups_in_one_rack() == 1, 60), "group 1 has no replica in rack b"
    cluster.send_transfer(b"order-2", BANK, SHOP, 100)
    is_applied = wait_until(lambda: cluster.get_balance(SHOP) == 101, 15)

report_result("the credit is applied", "it is applied" if is_applied else "it is pending after 15 s", is_applied)
