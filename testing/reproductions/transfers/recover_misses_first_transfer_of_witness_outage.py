# Expected failure: no credit waits for the witness (journal/bugs/transfers/recover-succeeds-while-only-payee-is-unavailable.md)
"""`cluster recover` exits with 0 without a repair if no node has told the witness of the cluster's first transfer.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Cut the nodes off from the witness. Pay 100 from group 0 to group 1, as the first transfer ever.
   With --control, the cut follows the payment.
2. Kill all nodes, and erase the disks of nodes 0 and 1. End the cut, and start those two.
3. Recover group 0 from node 1, and start all nodes.

Expected: `cluster recover` fails, or the trial balance is 0. Duration: about 50 s.
"""

import json
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")
WITNESS_CUT = ("cut", "--from", "nodes", "--to", "witness")


def start_fault(cluster, *arguments):
    return json.loads(cluster.inject_fault(*arguments, "--json"))["id"]


with LedgerCluster(2) as cluster:
    fault_ids = [] if IS_CONTROL else [start_fault(cluster, *WITNESS_CUT)]
    cluster.send_transfer(b"order-1", BANK, SHOP, 100)
    assert cluster.get_balance(SHOP) == 100, "the credit is not applied"
    time.sleep(2)
    fault_ids = fault_ids or [start_fault(cluster, *WITNESS_CUT)]
    for node_id in (2, 3):
        cluster.inject_fault("kill", "--target", f"node:{node_id}")
    fault_ids = [start_fault(cluster, "wipe", "--target", f"node:{node_id}") for node_id in (0, 1)] + fault_ids
    for fault_id in fault_ids:
        cluster.run_command("local", "heal", "--id", fault_id)
    time.sleep(4)
    result = cluster.recover_group_0((2, 3))
    assert "recovered 1 groups" in result.stdout, "the command has not recovered group 0"
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    trial_balance = cluster.get_trial_balance()

report_result(
    "`cluster recover` fails, or the trial balance is 0",
    f"`cluster recover` exits with {result.returncode}, and the trial balance is {trial_balance}",
    trial_balance == 0 or result.returncode != 0,
)
