# Expected failure: a channel and a queue of timers are in order, so the later items wait too.
"""While a lost range waits for a stopped holder, credits and hold expiries of intact keys wait too.

Steps, on 4 nodes with 2 groups. Group 0 is on nodes 0 and 1. storage.checkpoint_mb=4 only shortens step 2:
1. Cut the racks. Pay 500 to alice, and reserve 50 of it for 20 s, with the tail on node 2.
2. Append 9 MB. Flip one bit in the survivor's block with those records, which --control leaves out.
3. Node 2 fails for good. Heal the cut.
4. Pay 7 from group 1 to alice, and then 9 to bob, a new account. Pay 100 to carol, another, and reserve it for 20 s.

Expected: only the credits and holds of the lost keys wait, so bob has 9 and carol 100 after 60 s. Duration: about 90 s.
"""

import os
import time

from ledger_support import NO_MINIMUM, create_transfer
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

MEMO = b"memo of the protected payment"
HOLD_TIMEOUT_MS = 20_000


def get_balances(cluster):
    results = cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[b"bob", b"carol"])).results
    return [int(result.record.value or 0) for result in results]


def create_reservation(key, amount):
    new_hold = {"id": b"order-of-" + key, "amount": amount, "timeout_ms": HOLD_TIMEOUT_MS}
    return create_transfer(b"reserve-" + key, 0, key, minimum=0, new_hold=new_hold)


with DiskCluster(4, ["shard.preferred_rack=rack-a", "storage.checkpoint_mb=4"]) as cluster:
    cluster.start_cluster(2)
    for node_id in (0, 1):
        cluster.run_cluster_command("move-group", 0, "--to", node_id)
    cluster.run_cluster_command("move-leader", 0, "--to", 0)
    cluster.set_rack_cut(True)
    assert wait_until(lambda: cluster.append_payment(0, 0).tail_protected, 20), "no tail protects group 0 after 20 s"
    reservation = create_reservation(b"alice", 50)
    reservation.records.add(value=MEMO)
    for request in (create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 500)], NO_MINIMUM), reservation):
        assert cluster.call_with_retries("Append", request, node_ids=[0]).tail_protected, "no tail has the transfer"
    for _ in range(10):
        filler = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        cluster.call_with_retries("Append", filler, node_ids=[0])
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    time.sleep(1)
    (path,) = (path for path in (cluster.directory / "node-0").glob("*.data") if MEMO in path.read_bytes())
    if not IS_CONTROL:
        flip_bit(path, path.read_bytes().index(MEMO))

    cluster.stop_process("node-2")
    cluster.set_rack_cut(False)
    assert IS_CONTROL or wait_until(lambda: cluster.get_status()["lost_records"], 30, 1), "no record is lost"
    time.sleep(10)
    for request in (
        create_transfer(b"to-alice", 1, b"bank", [(0, b"alice", 7)], NO_MINIMUM),
        create_transfer(b"to-bob", 1, b"bank", [(0, b"bob", 9)], NO_MINIMUM),
        create_transfer(b"to-carol", 0, b"other-bank", [(0, b"carol", 100)], NO_MINIMUM),
        create_reservation(b"carol", 100),
    ):
        cluster.call_with_retries("Append", request)
    wait_until(lambda: get_balances(cluster) == [9, 100], 60, 1)
    balances = get_balances(cluster)
    cluster.run_cluster_command("status", check=False)
    print(cluster.run_command("credits", "pending").stdout)

report_result("bob and carol have [9, 100]", f"bob and carol have {balances}", balances == [9, 100])
