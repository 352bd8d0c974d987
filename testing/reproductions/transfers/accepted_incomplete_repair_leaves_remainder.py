# Covered by: accepted_incomplete_repair_leaves_its_destination_unchecked_until_the_cursor_is_deleted
"""`credits repair --accept-incomplete` ends the alert although the trial balance is not 0.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Pay 100 from group 0 to `shop` in group 1.
2. Delete the cursor `credits-repair` of group 1, as on a full disk, and trim the group to its end. --control omits this.
3. Rack a loses its disks. Start all nodes, recover group 0 from node 1, and run `credits repair --accept-incomplete`.

After the payments without rack b, all groups but group 0 catch up.

Expected: the trial balance is 0, or `cluster status` still reports an unchecked group.
--require-zero accepts only the former. Duration: about 30 s.
"""

import json
import sys
import time

from ledger_support import LedgerCluster, stop_rack_b
from support import IS_CONTROL, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")
IS_ZERO_REQUIRED = "--require-zero" in sys.argv

with LedgerCluster(2) as cluster:
    with stop_rack_b(cluster):
        cluster.send_transfer(b"order-1", BANK, SHOP, 100)
        assert cluster.get_balance(SHOP) == 100, "the credit is not applied"
    if not IS_CONTROL:
        time.sleep(2)  # The source settles the credit, so that no delivery creates the cursor again.
        cluster.run_step("cursor", "delete", "credits-repair", "--holding")
        cluster.trim_to_end(1)
    cluster.lose_rack_a()
    cluster.recover_group_0()
    cluster.wait_until_paired()
    cluster.run_step("credits", "repair", "--accept-incomplete")
    trial_balance = cluster.get_trial_balance()
    unchecked_count = json.loads(cluster.run_command("cluster", "status", "--json"))["transfers"][
        "unchecked_group_count"
    ]

report_result(
    "the trial balance is 0" + ("" if IS_ZERO_REQUIRED else ", or a group is unchecked"),
    f"the trial balance is {trial_balance}, and {unchecked_count} groups are unchecked",
    trial_balance == 0 or (unchecked_count > 0 and not IS_ZERO_REQUIRED),
)
