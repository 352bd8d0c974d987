# Covered by: refund_id_belongs_to_one_order_whatever_the_group_of_its_merchant
"""The example ledger pays a second refund under a used `--id`, if the order belongs to another merchant.

Steps, with default settings and no fault:
1. Alice pays orders 17 and 18. Their merchants are in different groups. With --control, both have the same merchant.
2. `refund --id refund-1` for order 17.
3. `refund --id refund-1` for order 18.

Expected: step 3 is an error, and Alice has one refund. Needs twinlog-ledger beside $TWINLOG. Duration: about 5 s.
"""

import itertools
import subprocess
import sys
from pathlib import Path

from support import TWINLOG, LocalCluster, report_result, wait_until
from twinlog_client import Client


def run_ledger(*arguments, check=True):
    command = [Path(TWINLOG).with_name("twinlog-ledger"), "--endpoints", ",".join(cluster.endpoints)]
    return subprocess.run([*command, *map(str, arguments)], capture_output=True, text=True, check=check, timeout=60)


def wait_for_credits():
    has_no_credits = wait_until(lambda: not cluster.run_command("credits", "pending"), 30)
    assert has_no_credits, "credits are pending after 30 s"


with LocalCluster(2, 4) as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    names = (f"cafe-{index}" for index in itertools.count())
    shop_group = client.find_group("account/shop")
    other_merchant = next(name for name in names if client.find_group(f"account/{name}") != shop_group)
    run_ledger("init")
    run_ledger("open", "alice", "shop", other_merchant)
    run_ledger("transfer", "--id", "deposit-1", "--from", "external", "--to", "alice", "--amount", 400)
    wait_for_credits()
    for order, merchant in (17, "shop"), (18, "shop" if "--control" in sys.argv else other_merchant):
        run_ledger("authorize", "--order", order, "--payer", "alice", "--amount", 200)
        run_ledger("capture", "--order", order, "--payer", "alice", "--merchant", merchant, "--amount", 200)
    wait_for_credits()
    refund = ["refund", "--payer", "alice", "--id", "refund-1", "--amount", 100]
    run_ledger(*refund, "--order", 17)
    result = run_ledger(*refund, "--order", 18, check=False)
    wait_for_credits()
    balance = int(run_ledger("balance", "alice").stdout)
report_result(
    "the second refund fails, and Alice has 100",
    f"it exits with {result.returncode} ({(result.stdout + result.stderr)[:70]}), and Alice has {balance}",
    result.returncode != 0 and balance == 100,
)
