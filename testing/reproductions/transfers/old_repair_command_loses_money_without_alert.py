# Covered by: correction_of_release_0_5_is_refused_from_format_version_6
"""`credits repair` of release 0.5.0 ignores the copies of debits, loses their money, and ends the alert.

Steps, on 4 nodes of this release with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill node 1, and cut node 0 off from rack b. While node 0 is down, pay 100 from group 1 to `shop` in group 0, and
   trim group 1 to its end. Node 0 returns and applies the credit, and group 1 logs a copy of the debit.
2. Rack a loses its disks. Recover group 0 from node 1 with --skip-repair.
3. Run `credits repair` with $TWINLOG_0_5, and add --accept-incomplete if it asks for that. Then run it with $TWINLOG.
   --control uses only $TWINLOG.

Expected: the trial balance is 0, or `cluster status` still reports an unchecked group. Duration: about 30 s.
"""

import json
import subprocess
import time

from ledger_support import LedgerCluster
from support import IS_CONTROL, find_binary, report_result, wait_until

BANK, SHOP = (1, b"bank"), (0, b"shop")


def run_old_repair(*flags):
    command = [find_binary("TWINLOG_0_5"), "credits", "repair", *flags, "--dir", cluster.directory]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120)
    print(f"release 0.5.0 with {flags} exits with status {result.returncode}:\n{result.stdout}")
    return result.stdout


with LedgerCluster(2) as cluster:
    cluster.kill_node(1)
    cluster.inject_fault("kill", "--target", "node:0", "--duration-s", 4)
    cluster.send_transfer(b"order-1", BANK, SHOP, 100, credit_wait_ms=0)
    cluster.trim_to_end(1)
    assert wait_until(lambda: cluster.get_balance(SHOP) == 100, 30), "the credit is not applied"
    time.sleep(3)  # The source settles the credit.
    cluster.lose_rack_a()
    cluster.run_step("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss", "--skip-repair")
    cluster.wait_until_paired()
    if not IS_CONTROL and "--accept-incomplete" in run_old_repair():
        run_old_repair("--accept-incomplete")
    cluster.run_step("credits", "repair")
    trial_balance = cluster.get_trial_balance()
    status = json.loads(cluster.run_command("cluster", "status", "--json"))
    unchecked_count = status["transfers"]["unchecked_group_count"]

report_result(
    "the trial balance is 0, or a group is unchecked",
    f"the trial balance is {trial_balance}, and {unchecked_count} groups are unchecked",
    trial_balance == 0 or unchecked_count > 0,
)
