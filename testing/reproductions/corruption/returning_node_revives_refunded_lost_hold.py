# Covered by: holds_that_return_after_an_accepted_loss_are_closed_without_their_amounts
"""A returning node restores a lost hold whose amount the operator has refunded before `accept-loss`, which creates money.

Steps, on 4 nodes with 2 groups. The settings shorten the waits for a checkpoint, a rebuild and the scrub:
1. Fund Alice with 100, and reserve 30 of it for an hour, in a block of its own.
2. Kill node 1, and corrupt that block on node 0. The group is rebuilt with a lost range.
3. Follow docs/reference/operations.md#damaged-data: put the lost balance of 70 again, add the 30 of the lost hold, and run `accept-loss`.
   --control leaves out this step.
4. Start node 1. Once it has restored the records, void the hold, as its expiry would.

Expected: the trial balance is 0, and Alice has 100. Duration: about 45 s.
"""

import os
import time

from ledger_support import create_transfer, get_balance
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

PATTERN = b"receipt-17/"
SETTINGS = ["shard.preferred_rack=rack-a", "storage.checkpoint_mb=4", "controller.dead_node_timeout=5s"]
SETTINGS += ["storage.scrub_interval=2s"]


def append_request(cluster, **fields):
    cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), **fields))


def run_until_success(cluster, *arguments):
    assert wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30, 1), f"twinlog {arguments} fails"


def read_trial_balance(cluster):
    summary = wait_until(lambda: cluster.run_command("scan", "--all", "--summary").stdout.strip(), 30, 1)
    assert summary, "`scan --all --summary` fails for 30 s"
    return summary


with DiskCluster(4, SETTINGS) as cluster:
    cluster.start_cluster(2)
    for node_id in (0, 1):
        cluster.run_cluster_command("move-group", 0, "--to", node_id)
    cluster.run_cluster_command("move-leader", 0, "--to", 0)
    deposit = create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 100)])
    deposit.records.add(value=bytes(10_000))
    cluster.call_with_retries("Append", deposit)
    hold = log_pb2.NewHold(id=b"order-17", amount=30, timeout_ms=3_600_000)
    transfer = {"payer": {"key": b"alice"}, "new_hold": hold}
    append_request(cluster, records=[{"value": PATTERN * 1000}], transfer=transfer, min_copies=2)
    for _ in range(10):
        append_request(cluster, records=[{"value": bytes(900_000)}])
    assert wait_until(lambda: cluster.get_metrics(0)["storage_checkpoints_total"], 20), "node 0 has no checkpoint"
    time.sleep(1)
    (path,) = (path for path in cluster.directory.glob("node-0/*.data") if PATTERN in path.read_bytes())
    cluster.stop_process("node-1")
    flip_bit(path, path.read_bytes().index(PATTERN))
    assert wait_until(lambda: cluster.get_status()["lost_records"], 90, 1), "the status lists no lost records"
    assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"

    if not IS_CONTROL:
        (lost,) = cluster.get_status()["lost_records"]
        append_request(cluster, records=[{"key": b"alice", "value": b"70"}])
        append_request(cluster, records=[{"key": b"alice", "add": {"delta": 30}}])
        run_until_success(cluster, "accept-loss", "--group", 0, "--offsets", "{start}..{end}".format(**lost["offsets"]))
        summary = read_trial_balance(cluster)
        assert summary.endswith("= 0"), f"before the return of node 1, the cluster has the {summary}"

    cluster.start_node(1)
    wait_until(lambda: not cluster.get_status()["lost_records"], 60, 1)
    assert cluster.wait_until_paired(60), "the groups are not paired after the return of node 1"
    time.sleep(6)
    cluster.run_command("hold", "void", "order-17", "--group", 0, "--idempotency-key", "void-17")
    summary, balance = read_trial_balance(cluster), get_balance(cluster.stubs[0], 0, b"alice")

report_result(
    "the trial balance 0, and the balance 100",
    f"Alice has {balance}, and the {summary}",
    balance == 100 and summary.endswith("= 0"),
)
