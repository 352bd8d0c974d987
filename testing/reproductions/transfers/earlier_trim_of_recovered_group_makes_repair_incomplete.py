# Covered by: repair_is_complete_after_a_trim_of_the_destination_before_its_loss
"""A trim of the payee's group before any fault makes the repair incomplete, although it has every record that it needs.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Pay 1 from group 1 to `shop` in group 0, with two copies. Write a key in group 0, and trim that group to its end.
   --control omits the trim.
2. Kill node 1, and cut node 0 off from rack b. Pay 100 more, which relies on a tail in rack a.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

Expected: `cluster recover` replays the second credit and succeeds. Duration: about 20 s.
"""

import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, report_result

BANK, SHOP = (1, b"bank"), (0, b"shop")

with LedgerCluster(2) as cluster:
    cluster.send_transfer(b"order-1", BANK, SHOP, 1)
    time.sleep(2)  # The source settles the credit.
    cluster.put_key(0, b"receipt")
    if not IS_CONTROL:
        cluster.trim_to_end(0)
    cluster.kill_node(1)
    cluster.send_transfer(b"order-2", BANK, SHOP, 100)
    assert cluster.get_balance(SHOP) == 101, "the credits are not applied"
    time.sleep(2)
    cluster.lose_rack_a()
    exit_status = cluster.recover_group_0().returncode
    trial_balance = cluster.get_trial_balance()

report_result(
    "exit status 0, and a trial balance of 0",
    f"exit status {exit_status}, and a trial balance of {trial_balance}",
    (exit_status, trial_balance) == (0, 0),
)
