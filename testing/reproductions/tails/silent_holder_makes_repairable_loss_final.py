# Covered by: credits_wait_for_a_holder_that_may_have_the_lost_balances
"""While the holder of an intact tail is down, a survivor treats a corrupt block as lost: it rejects a credit and drops a timer.

Steps, on 4 nodes with 2 groups and default settings. Group 0 is on nodes 0 and 1:
1. Cut the racks. Pay 500 to alice, and reserve 50 of it for 30 s. Both replies have tail_protected, with the tail on node 2.
2. Append 80 MB, so that the survivor writes a checkpoint. Flip one bit in its block with those records.
3. Kill node 2, and heal the cut. --control leaves node 2 running.
4. Pay 7 from group 1 to alice. Start node 2, whose tail restores all records.

Expected: the credit is applied, and the hold expires, so alice has 507. Duration: about 60 s.
"""

import os
import time

from ledger_support import NO_MINIMUM, create_transfer
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

MEMO = b"memo of the protected payment"
HOLD_TIMEOUT_S = 30


def get_state(cluster):
    """Returns alice's balance, and whether her hold is open."""
    request = log_pb2.GetRequest(group=0, keys=[b"alice"], hold_ids=[b"order-1"])
    account, hold = cluster.call_with_retries("Get", request).results
    return int(account.record.value), hold.HasField("record")


with DiskCluster(4, ["shard.preferred_rack=rack-a"]) as cluster:
    cluster.start_cluster(2)
    for node_id in (0, 1):
        cluster.run_cluster_command("move-group", 0, "--to", node_id)
    cluster.run_cluster_command("move-leader", 0, "--to", 0)
    cluster.set_rack_cut(True)
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects group 0 after 20 s"
    deposit = create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 500)], NO_MINIMUM)
    new_hold = {"id": b"order-1", "amount": 50, "timeout_ms": HOLD_TIMEOUT_S * 1000}
    reservation = create_transfer(b"reserve", 0, b"alice", minimum=0, new_hold=new_hold)
    reservation.records.add(value=MEMO)
    for request in (deposit, reservation):
        assert cluster.call_with_retries("Append", request, node_ids=[0]).tail_protected, "no tail has the transfer"
    hold_deadline = time.monotonic() + HOLD_TIMEOUT_S
    for _ in range(90):
        filler = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        cluster.call_with_retries("Append", filler, node_ids=[0])
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    (path,) = (path for path in (cluster.directory / "node-0").glob("*.data") if MEMO in path.read_bytes())
    flip_bit(path, path.read_bytes().index(MEMO))

    if not IS_CONTROL:
        cluster.stop_process("node-2")
    cluster.set_rack_cut(False)
    wait_until(lambda: "are given up" in (cluster.directory / "node-0.log").read_text(), 20)
    time.sleep(5)
    payment = create_transfer(b"payment", 1, b"bank", [(0, b"alice", 7)], NO_MINIMUM)
    payment.credit_wait_ms = 1000
    cluster.call_with_retries("Append", payment)
    time.sleep(max(3, hold_deadline + 3 - time.monotonic()))
    cluster.run_cluster_command("status", check=False)

    if not IS_CONTROL:
        cluster.start_node(2)
    assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"
    assert wait_until(lambda: not cluster.get_status()["lost_records"], 90, 1), "the tail has not restored the records"
    wait_until(lambda: get_state(cluster) == (507, False), 15, 1)
    balance, is_open = get_state(cluster)
    credit_state = log_pb2.CreditState.Name(cluster.call_with_retries("Append", payment).credit_states[0])
    overdue_s = time.monotonic() - hold_deadline

report_result(
    "alice has 507, the credit is applied, and no hold is open",
    f"no record is lost, alice has {balance}, the credit is {credit_state}, "
    f"and the hold is {'open' if is_open else 'closed'} {overdue_s:.0f} s after its deadline",
    (balance, is_open) == (507, False),
)
