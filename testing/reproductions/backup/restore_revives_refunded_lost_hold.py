# Covered by: holds_that_return_after_an_accepted_loss_are_closed_without_their_amounts
"""A restore brings back a lost hold whose amount the operator has refunded before `accept-loss`, which creates money.

Steps, with 2 nodes and 1 group. The settings only shorten the waits for a checkpoint and for the scrub:
1. Fund Alice with 100, and reserve 30 of it for an hour, in a block of its own. Take a backup.
2. Stop both nodes, flip one bit of that block on each, and start them. --control corrupts nothing, and voids the hold instead.
3. Follow docs/reference/operations.md#damaged-data: put the lost balance of 70 again, add the 30 of the lost hold, and run `accept-loss`.
4. Continue the backup, and restore its latest snapshot into a new cluster. Void the hold there, as its expiry would.

Expected: the restore is refused, or the trial balance is 0 and Alice has 100, as in the original cluster. Duration: about 25 s.
"""

import os
import time

from backup_support import create_restore_target
from ledger_support import create_transfer, get_balance
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

HOLD_TIMEOUT_S, PATTERN = 3600, b"receipt-17/"
EXPECTED = "a refusal, or the trial balance 0 and the balance 100"


def append_request(cluster, **fields):
    cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), **fields))


def run_step(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"twinlog {arguments} exited with status {result.returncode}: {result.stderr}"
    return result.stdout.strip()


def lose_hold(cluster):
    for node_id in cluster.node_ids:
        cluster.stop_process(f"node-{node_id}")
    for node_id in cluster.node_ids:
        (path,) = (path for path in cluster.directory.glob(f"node-{node_id}/*.data") if PATTERN in path.read_bytes())
        flip_bit(path, path.read_bytes().index(PATTERN))
        cluster.start_node(node_id)
    assert wait_until(lambda: cluster.get_status().get("lost_records"), 40, 1), "the status lists no lost records"
    assert cluster.wait_until_paired(40), "the group is not paired after 40 s"


with DiskCluster(2, ["storage.checkpoint_mb=4", "storage.scrub_interval=2s"]) as source:
    source.start_cluster(1)
    url = source.directory / "backup"
    deposit = create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 100)])
    deposit.records.add(value=bytes(10_000))
    source.call_with_retries("Append", deposit)
    hold = log_pb2.NewHold(id=b"order-17", amount=30, timeout_ms=HOLD_TIMEOUT_S * 1000)
    append_request(source, records=[{"value": PATTERN * 1000}], transfer={"payer": {"key": b"alice"}, "new_hold": hold})
    for _ in range(8):
        append_request(source, records=[{"value": bytes(1 << 20)}])
    run_step(source, "backup", "run", "--once", "--to", url)
    time.sleep(3)

    if IS_CONTROL:
        run_step(source, "hold", "void", "order-17", "--group", 0, "--idempotency-key", "void-17")
    else:
        lose_hold(source)
        run_step(source, "append", "--group", 0, "--key", "alice", "70")
        assert source.run_command("scan", "--group", 0).returncode, "the scan succeeds although the hold is lost"
        run_step(source, "append", "--group", 0, "--key", "alice", "--add", 30)
        (lost,) = source.get_status()["lost_records"]
        arguments = ["accept-loss", "--group", 0, "--offsets", "{start}..{end}".format(**lost["offsets"])]
        assert wait_until(lambda: source.run_command(*arguments).returncode == 0, 20, 1), f"{arguments} fails"
    summary = run_step(source, "scan", "--all", "--summary")
    assert summary.endswith("= 0"), f"the original cluster has the {summary}"
    run_step(source, "backup", "run", "--once", "--to", url)
    print("original:", summary, run_step(source, "backup", "verify", "--from", url), sep="\n")

    with create_restore_target(1) as target:
        result = target.restore_backup(url, check=False)
        if result.returncode:
            report_result(EXPECTED, result.stderr, "--allow-lost-keys" in result.stderr)
        print("restore:", result.stdout, result.stderr, target.run_command("hold", "list"), sep="\n")
        target.run_command("hold", "void", "order-17", "--group", 0, "--idempotency-key", "void-17", check=False)
        summary, balance = (
            target.run_command("scan", "--all", "--summary").strip(),
            get_balance(target.stub, 0, b"alice"),
        )

report_result(EXPECTED, f"Alice has {balance}, and the {summary}", balance == 100 and summary.endswith("= 0"))
