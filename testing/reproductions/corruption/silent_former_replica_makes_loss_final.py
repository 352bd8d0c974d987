# Covered by: credits_wait_for_a_replaced_replica_that_has_the_lost_balances
"""While a replaced replica with an intact copy is down, a corrupt block counts as finally lost, and a credit is rejected.

Steps, on 4 nodes with 2 groups. Group 0 is on nodes 0 and 1. The settings shorten the waits for a checkpoint and a rebuild:
1. Pay 500 to alice, with two copies. Append 9 MB, and flip one bit in the block of node 0 with the payment.
2. Kill node 1. The controller rebuilds group 0 on node 3, and the group pairs with a lost range.
3. Pay 7 from group 1 to alice. Start node 1, which restores all records. --control starts it before the payment.

Expected: the credit is applied, as it is beside a stopped holder, so alice has 507. Duration: about 45 s.
"""

import os
import time

from ledger_support import NO_MINIMUM, create_transfer
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

MEMO = b"memo of the deposit"
SETTINGS = ["shard.preferred_rack=rack-a", "storage.checkpoint_mb=4", "controller.dead_node_timeout=5s"]


def get_balance(cluster):
    return int(cluster.call_with_retries("Get", log_pb2.GetRequest(group=0, keys=[b"alice"])).results[0].record.value)


def restore_records(cluster):
    cluster.start_node(1)
    assert wait_until(lambda: not cluster.get_status()["lost_records"], 90, 1), "node 1 has not restored the records"
    assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"


with DiskCluster(4, SETTINGS) as cluster:
    cluster.start_cluster(2)
    for node_id in (0, 1):
        cluster.run_cluster_command("move-group", 0, "--to", node_id)
    cluster.run_cluster_command("move-leader", 0, "--to", 0)
    deposit = create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 500)], NO_MINIMUM)
    deposit.records.add(value=MEMO)
    assert cluster.call_with_retries("Append", deposit).copies == 2, "the deposit has one copy"
    for _ in range(10):
        filler = log_pb2.AppendRequest(
            group=0, idempotency_key=os.urandom(16), records=[{"value": os.urandom(900_000)}]
        )
        cluster.call_with_retries("Append", filler)
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    time.sleep(1)
    (path,) = (path for path in (cluster.directory / "node-0").glob("*.data") if MEMO in path.read_bytes())
    cluster.stop_process("node-1")
    flip_bit(path, path.read_bytes().index(MEMO))

    assert wait_until(lambda: cluster.get_status()["lost_records"], 90, 1), "the status lists no lost records"
    assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"
    time.sleep(5)
    if IS_CONTROL:
        restore_records(cluster)
    payment = create_transfer(b"payment", 1, b"bank", [(0, b"alice", 7)], NO_MINIMUM)
    payment.credit_wait_ms = 1000
    cluster.call_with_retries("Append", payment)
    time.sleep(5)
    if not IS_CONTROL:
        restore_records(cluster)
    wait_until(lambda: get_balance(cluster) == 507, 10, 1)
    balance = get_balance(cluster)
    credit_state = log_pb2.CreditState.Name(cluster.call_with_retries("Append", payment).credit_states[0])

report_result(
    "alice has 507, and the credit is applied",
    f"no record is lost, alice has {balance}, and the credit is {credit_state}",
    balance == 507,
)
