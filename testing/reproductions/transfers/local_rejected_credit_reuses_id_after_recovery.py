# Covered by: credits_and_remainders_that_a_recovered_group_rejects_have_its_generation_in_their_ids
"""After a forced recovery, a credit within the payer's group gets the ID of a lost rejected credit.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1:
1. Kill node 1. Alice pays 30 to a closed account of group 0, which rejects the credit. Note the ID of its hold.
   With --control, the closed account is in group 1.
2. Erase the disks of rack-a, and recover group 0, which has lost that payment.
3. Carol pays 50 to the closed account, which rejects that credit too.
4. Refund the noted ID to Alice, as a refund job does that has listed it before the outage.

Expected: the second hold has another ID, so the refund fails and Alice gets nothing. Duration: about 25 s.
"""

import json

from ledger_support import LedgerCluster
from support import IS_CONTROL, report_result

PAYEE_GROUP = 1 if IS_CONTROL else 0


def pay_closed_account(payer, amount):
    """Returns the ID of the rejected credit."""
    flags = f"--from {payer} --group 0 --to closed --to-group {PAYEE_GROUP} --amount {amount} --require-existing"
    cluster.run_step("transfer", *flags.split(), "--wait", "10s", "--idempotency-key", f"order-of-{payer}")
    (line,) = cluster.run_step("credits", "rejected", "--json").stdout.splitlines()
    return json.loads(line)["id"]


with LedgerCluster(2) as cluster:
    for account in (b"alice", b"carol"):
        cluster.send_transfer(account, (0, b"bank"), (0, account), 100)
    cluster.kill_node(1)
    lost_id = pay_closed_account("alice", 30)
    cluster.lose_rack_a()
    assert cluster.recover_group_0().returncode == 0, "the recovery has failed"
    cluster.wait_until_paired()
    new_id = pay_closed_account("carol", 50)
    refund = cluster.run_step("credits", "refund", lost_id, "--group", PAYEE_GROUP, "--to", "alice", check=False)
report_result(
    "two different IDs, and the refund of the lost credit fails",
    f"Alice's lost credit was {lost_id}, Carol's is {new_id}, and the refund prints {refund.stdout + refund.stderr!r}",
    lost_id != new_id and refund.returncode != 0,
)
