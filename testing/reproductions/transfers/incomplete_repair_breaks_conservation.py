# Covered by: trims_keep_the_records_that_a_repair_needs_until_it_has_ended
"""After a trim of the payee's group, no repair can restore the trial balance that a forced recovery has broken.

Steps, on 4 nodes with default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Pay 100 from group 0 to `shop` in group 1.
2. Trim group 1 to its end, as a retention limit would. A refusal of the trim is accepted. --control omits the trim.
3. Rack a loses its disks. Start all nodes, and recover group 0 from node 1.
4. If the repair is incomplete, run `credits repair --accept-incomplete`.

After the payments without rack b, all groups but group 0 catch up.

Expected: the trial balance is 0. Duration: about 30 s.
"""

from command_support import run_printed_command
from ledger_support import NO_MINIMUM, FundedLedgerCluster, stop_rack_b
from support import IS_CONTROL, describe_error, grpc, log_pb2, report_result

BANK, SHOP = (0, b"bank"), (1, b"shop")

with FundedLedgerCluster(2) as cluster:
    with stop_rack_b(cluster):
        reply = cluster.send_transfer(b"order-1", BANK, SHOP, 100, NO_MINIMUM)
        print(f"payment: tail_protected={reply.tail_protected}, {log_pb2.CreditState.Name(reply.credit_states[0])}")
    if not IS_CONTROL:
        end_offset = cluster.call_with_retries("Get", log_pb2.GetRequest(group=1, keys=[SHOP[1]])).end_offset
        try:
            cluster.call_with_retries("Trim", log_pb2.TrimRequest(group=1, before_offset=end_offset), 5)
        except grpc.RpcError as error:
            print(f"the trim is refused: {describe_error(error)}")
    cluster.lose_rack_a()
    exit_status = cluster.recover_group_0().returncode
    cluster.wait_until_paired()
    if exit_status:
        run_printed_command(cluster, "credits", "repair", "--accept-incomplete")
    last_status = run_printed_command(cluster, "credits", "repair", "--all").returncode
    balances, trial_balance = [cluster.get_balance(BANK), cluster.get_balance(SHOP)], cluster.get_trial_balance()

report_result(
    "the trial balance is 0",
    f"the trial balance is {trial_balance} (bank and shop: {balances}); `cluster recover` exits with {exit_status}, "
    f"and the last `credits repair --all` with {last_status}",
    trial_balance == 0,
)
