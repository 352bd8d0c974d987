# Covered by: accepted_losses_are_encoded_and_restored
"""A restore from a base drops the acceptance of a loss, and so brings back a refunded hold, which creates money.

Steps, with 2 nodes and 1 group in each cluster. The settings shorten the waits for a checkpoint and for the scrub:
1. Append 24 MiB, take a backup, and trim those records, as retention would.
2. Fund Alice with 100, and reserve 30 of it for an hour, in a block of its own. Continue the backup.
3. Stop both nodes, flip one bit of that block on each, and start them.
4. Follow docs/reference/operations.md#damaged-data: put the lost balance of 70 again, run `accept-loss`, and add the 30 of the hold.
5. Continue the backup, and restore it into a second cluster.
6. Back up that cluster at a new URL, as docs/backup.md says, before its leader has written off the hold. A `maintenance_interval`
   of 60 s widens that window from 5 s. --default-interval keeps the default. --control also waits for the write-off.
7. Restore that backup into a third cluster. Void the hold there, as its expiry would.

Expected: the trial balance is 0 and Alice has 100, as in the other clusters. Duration: about 60 s.
"""

import os
import sys
import time

from backup_support import create_restore_target
from ledger_support import create_transfer, get_balance
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

PATTERN = b"receipt-17/"
HAS_DEFAULT_INTERVAL = IS_CONTROL or "--default-interval" in sys.argv
SECOND_SETTINGS = ["storage.checkpoint_mb=4", *([] if HAS_DEFAULT_INTERVAL else ["shard.maintenance_interval=60s"])]


def append_request(cluster, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), **fields)
    return cluster.call_with_retries("Append", request)


def append_filler(cluster, size_mib):
    for _ in range(size_mib):
        cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, records=[{"value": bytes(1 << 20)}]))


def run_step(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"twinlog {arguments} exited with status {result.returncode}: {result.stderr}"
    return result.stdout.strip()


def lose_hold(cluster):
    for node_id in cluster.node_ids:
        cluster.stop_process(f"node-{node_id}")
    for node_id in cluster.node_ids:
        for path in cluster.directory.glob(f"node-{node_id}/*.data"):
            if PATTERN in (contents := path.read_bytes()):
                flip_bit(path, contents.index(PATTERN))
        cluster.start_node(node_id)
    assert wait_until(lambda: cluster.get_status().get("lost_records"), 60, 1), "the status lists no lost records"
    assert cluster.wait_until_paired(40), "the group is not paired after 40 s"


with DiskCluster(2, ["storage.checkpoint_mb=4", "storage.scrub_interval=2s"]) as source:
    source.start_cluster(1)
    url = source.directory / "backup"
    append_filler(source, 24)
    run_step(source, "backup", "run", "--once", "--to", url)
    run_step(source, "trim", "--group", 0, "--before", 24)
    append_filler(source, 8)

    deposit = create_transfer(b"deposit", 0, b"bank", [(0, b"alice", 100)])
    deposit.records.add(value=bytes(10_000))
    source.call_with_retries("Append", deposit)
    hold = log_pb2.NewHold(id=b"order-17", amount=30, timeout_ms=3_600_000)
    append_request(source, records=[{"value": PATTERN * 1000}], transfer={"payer": {"key": b"alice"}, "new_hold": hold})
    append_filler(source, 8)
    run_step(source, "backup", "run", "--once", "--to", url)
    time.sleep(3)

    lose_hold(source)
    run_step(source, "append", "--group", 0, "--key", "alice", "70")
    (lost,) = source.get_status()["lost_records"]
    arguments = ["accept-loss", "--group", 0, "--offsets", "{start}..{end}".format(**lost["offsets"])]
    assert wait_until(lambda: source.run_command(*arguments).returncode == 0, 20, 1), f"{arguments} fails"
    run_step(source, "append", "--group", 0, "--key", "alice", "--add", 30)
    summary = run_step(source, "scan", "--all", "--summary")
    assert summary.endswith("= 0"), f"the original cluster has the {summary}"

    append_filler(source, 8)
    run_step(source, "backup", "run", "--once", "--to", url)

    with create_restore_target(1, settings=SECOND_SETTINGS) as second, create_restore_target(1) as third:
        second_url = second.directory / "backup"
        second.restore_backup(url)
        # The backup takes a base only after the compaction of the trimmed records.
        time.sleep(12 if IS_CONTROL else 1 if HAS_DEFAULT_INTERVAL else 6)
        second.run_backup_once(second_url)
        assert list(second_url.glob("base/*/*.parquet")), "the backup of the second cluster has no base"
        print("second cluster:", second.run_command("scan", "--all", "--summary"), end="")

        third.restore_backup(second_url)
        # The leader closes a written-off hold within two maintenance intervals.
        time.sleep(12)
        print("holds of the third cluster:", third.run_command("hold", "list").strip())
        third.run_command("hold", "void", "order-17", "--group", 0, "--idempotency-key", "void-17", check=False)
        summary = third.run_command("scan", "--all", "--summary").strip()
        balance = get_balance(third.stub, 0, b"alice")

report_result(
    "the trial balance 0, and the balance 100",
    f"Alice has {balance}, and the {summary}",
    balance == 100 and summary.endswith("= 0"),
)
