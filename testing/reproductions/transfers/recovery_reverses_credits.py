# Covered by: credits_flow_beside_a_dead_node_and_survive_the_loss_of_the_other_rack
"""A forced recovery takes back a credit that was reported as APPLIED and has been spent, which overdraws the payee.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Kill node 1. --control omits this.
2. Pay 100 from group 0 to `shop` in group 1. The shop pays the 100 to a supplier with `minimum = 0`, on two copies.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.

Expected: the balance of the shop is not below its minimum of 0, and the trial balance is 0. Duration: about 25 s.
"""

import time

from ledger_support import NO_MINIMUM, FundedLedgerCluster
from support import IS_CONTROL, get_error_name, grpc, log_pb2, report_result

BANK, SHOP, SUPPLIER = (0, b"bank"), (1, b"shop"), (1, b"supplier")

with FundedLedgerCluster(2) as cluster:
    if not IS_CONTROL:
        cluster.inject_fault("kill", "--target", "node:1")
        time.sleep(3)
    reply = cluster.send_transfer(b"order-1", BANK, SHOP, 100, NO_MINIMUM)
    credit_state = log_pb2.CreditState.Name(reply.credit_states[0])
    print(f"payment: copies={reply.copies}, tail_protected={reply.tail_protected}, {credit_state}")
    try:
        reply = cluster.send_transfer(b"payout-1", SHOP, SUPPLIER, 100)
        print(f"payout: copies={reply.copies}, payer_balance={reply.payer_balance}")
    except grpc.RpcError as error:
        assert get_error_name(error) == "OVERDRAFT", error
        print("payout: OVERDRAFT")
    cluster.lose_rack_a()
    if not IS_CONTROL:
        assert cluster.recover_group_0().returncode == 0, "`cluster recover` has failed"
    cluster.wait_until_paired()
    shop_balance, trial_balance = cluster.get_balance(SHOP), cluster.get_trial_balance()

report_result(
    "the shop has a balance of at least 0, and the trial balance is 0",
    f"after a reply with {credit_state}, the shop has {shop_balance}, and the trial balance is {trial_balance}",
    shop_balance >= 0 and trial_balance == 0,
)
