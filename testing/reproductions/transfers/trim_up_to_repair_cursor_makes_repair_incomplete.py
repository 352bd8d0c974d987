# Covered by: trims_keep_the_records_that_a_repair_needs_until_it_has_ended
"""After a trim of the payer's group up to `credits-repair`, the repair stops although it has every record that it needs.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Pay 1 from group 1 to `shop` in group 0. Stop rack b, and pay 100 more.
2. Trim group 1 up to its cursor `credits-repair`, as a retention limit would. --control omits this.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

After the payments without rack b, all groups but group 0 catch up.

Expected: `cluster recover` succeeds, and the shop has 101. Duration: about 30 s.
"""

import time

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, log_pb2, report_result

BANK, SHOP = (1, b"bank"), (0, b"shop")

with LedgerCluster(2) as cluster:
    cluster.send_transfer(b"order-1", BANK, SHOP, 1)
    with stop_rack_b(cluster):
        cluster.send_transfer(b"order-2", BANK, SHOP, 100)
        assert cluster.get_balance(SHOP) == 101, "the credits are not applied"
    time.sleep(2)  # The source settles the credit.
    if not IS_CONTROL:
        reply = cluster.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=1, name="credits-repair"))
        request = log_pb2.TrimRequest(group=1, before_offset=reply.cursors[0].offset, generation=1)
        cluster.call_with_retries("Trim", request)
    cluster.lose_rack_a()
    exit_status = cluster.recover_group_0().returncode
    cluster.wait_until_paired()
    shop_balance = cluster.get_balance(SHOP)

report_result(
    "`cluster recover` exits with 0, and the shop has 101",
    f"`cluster recover` exits with {exit_status}, and the shop has {shop_balance}",
    (exit_status, shop_balance) == (0, 101),
)
