# Covered by: statement_of_a_closed_account_has_a_rejected_remainder_beside_a_new_hold
"""The history of a closed account lacks the rejected remainder of a capture that also keeps a part reserved.

Steps, with default settings and no fault:
1. Alice reserves her whole balance of 50, and her account is deleted.
2. Capture 10 for a shop, and keep 15 reserved. The other 25 become a rejected credit. --control keeps nothing reserved.

Expected: the amounts of the change's credits and holds sum to that of its closed hold. Duration: about 5 s.
"""

from support import IS_CONTROL, LocalCluster, report_result
from twinlog_client import Client, Credit, NewRecord, Transfer

with LocalCluster() as cluster, Client.connect(cluster.endpoints) as client:
    cluster.wait_until_paired()
    deposit = Transfer.from_account("bank", [Credit.to_account("alice", 50)], minimum=None)
    client.transfer(deposit, idempotency_key="deposit")
    client.transfer(Transfer.from_account("alice").with_hold("order", 50, 3600), idempotency_key="authorize")
    client.append([NewRecord.delete("alice")])
    capture = Transfer.from_hold("order", [Credit.to_account("shop", 10)])
    client.transfer(capture if IS_CONTROL else capture.with_hold("order", 15, 3600), group=0, idempotency_key="capture")
    change = next(client.get_history("alice")).changes[0]
    holds = {hold.id.decode(): hold.amount for hold in client.list_holds(0)}
shown_amount = sum(credit.amount for credit in change.credits) + change.new_hold.amount
report_result(
    f"the change shows where all {change.closed_hold.amount} went",
    f"it shows {shown_amount}, with the new hold {change.new_hold.id.decode()}, and the open holds are {holds}",
    shown_amount == change.closed_hold.amount,
)
