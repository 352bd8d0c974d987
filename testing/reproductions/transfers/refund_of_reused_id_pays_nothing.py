# Covered by: rejected_credit_of_a_later_generation_gets_an_id_that_no_earlier_one_had
"""`credits refund` reports success and pays nothing, or always fails, if a forced recovery has reused the credit's ID.

Steps, with 4 nodes, 2 groups and default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b.
   Alice and Carol in group 0 each pay a closed account of group 1, which rejects both credits.
2. Refund both with `twinlog credits refund`. With --control, this step is left out.
3. Rack a loses its disks. Recover the groups from rack b, which repairs the channels.
4. Repeat Alice's lost transfer, as the documentation instructs. Carol makes another payment. Both are rejected again.
5. Refund both with `twinlog credits refund`.

After the payments without rack b, all groups but group 0 catch up.

Expected: both commands succeed, and no rejected credit remains. Duration: about 30 s.
"""

import json
import subprocess
import sys
import time

from ledger_support import stop_rack_b
from support import TWINLOG, LocalCluster, report_result, wait_until

IS_CONTROL = "--control" in sys.argv


def run_command(command, check=True):
    arguments = [TWINLOG, *command.split(), "--dir", cluster.directory]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=90)
    print(f"$ twinlog {command}\n{result.stdout[-700:]}{result.stderr[-400:]}", end="")
    assert not (check and result.returncode), f"`{command}` has exited with status {result.returncode}"
    return result


def find_key(prefix, group):
    keys = (f"{prefix}-{index}" for index in range(100))
    return next(key for key in keys if json.loads(cluster.run_command("locate", key, "--json"))["group"] == group)


def list_rejected_credits():
    return [json.loads(line) for line in cluster.run_command("credits", "rejected", "--json").splitlines()]


def pay_closed_account(order, payer, amount):
    run_command(
        f"transfer --from {payer} --to {closed_key} --amount {amount} --require-existing --header order={order} "
        f"--idempotency-key {order} --wait 0s"
    )


def refund_credits():
    """Returns the exit status of each refund."""
    assert wait_until(lambda: len(list_rejected_credits()) == 2, 20), f"not 2 credits: {list_rejected_credits()}"
    commands = [f"credits refund {hold['id']} --group 1 --to {refund_key}" for hold in list_rejected_credits()]
    return [run_command(command, check=False).returncode for command in commands]


with LocalCluster(4, 2) as cluster:
    alice, carol, closed_key, refund_key = map(find_key, ("alice", "carol", "closed", "returns"), (0, 0, 1, 1))
    for group, node_id in ((0, 0), (0, 1), (1, 2), (1, 3)):
        run_command(f"cluster move-group {group} --to {node_id}", check=False)
    for account in (alice, carol):
        run_command(
            f"transfer --from bank --group 0 --external --to {account} --amount 100 --idempotency-key {account}"
        )
    cluster.wait_until_paired()
    with stop_rack_b(cluster):
        pay_closed_account("order-1", alice, 30)
        pay_closed_account("order-2", carol, 40)
        assert wait_until(lambda: len(list_rejected_credits()) == 2, 20), "the credits are not rejected after 20 s"
    if not IS_CONTROL:
        assert refund_credits() == [0, 0], "a first refund has failed"
    time.sleep(1)
    run_command("local fault wipe --target rack-a")
    run_command("local heal")
    time.sleep(4)
    run_command("cluster recover --group 0 --keep-node 1 --accept-data-loss")
    cluster.wait_until_paired()
    run_command("credits repair")

    run_command("local fault pause --target node:2")
    run_command("local fault pause --target node:3")
    pay_closed_account("order-1", alice, 30)
    pay_closed_account("order-3", carol, 55)
    run_command("local heal")
    cluster.wait_until_paired()
    exit_statuses = refund_credits()
    open_ids = [hold["id"] for hold in list_rejected_credits()]
    run_command(f"get {refund_key}")
    report_result(
        "exit statuses [0, 0], and no open rejected credit",
        f"exit statuses {exit_statuses}, and the open rejected credits {open_ids}",
        exit_statuses == [0, 0] and not open_ids,
    )
