# Expected failure: the log does not say that a timer was dropped as lost (journal/bugs/backup/restored-hold-lacks-dropped-timer.md)
"""A restored hold never expires, because the original cluster has dropped its timer as lost after the backup had stored it.

Steps, with 2 nodes and 1 group. The settings only shorten the waits for a checkpoint and for the scrub:
1. Fund Alice with 100, and reserve 30 of it for 40 s, in a block of its own. Take a backup.
2. Stop both nodes, flip one bit of that block on each, and start them. --control corrupts nothing.
3. Wait up to 45 s for a new record, which drops the lost timer. The operator changes nothing. --control does not wait.
4. Continue the backup, and restore its latest snapshot into a new cluster. Wait for 20 s more than the hold's timeout.

Expected: the restore is refused, or the hold has expired and Alice has 100. Duration: about 100 s.
"""

import os
import time

from backup_support import create_restore_target
from ledger_support import create_transfer, get_balance
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

HOLD_TIMEOUT_S, PATTERN = 40, b"receipt-17/"
EXPECTED = "a refusal, or no hold and the balance 100"


def append_request(cluster, **fields):
    cluster.call_with_retries("Append", log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), **fields))


def run_step(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"twinlog {arguments} exited with status {result.returncode}: {result.stderr}"
    return result.stdout.strip()


def get_end_offset(cluster):
    return cluster.call_with_retries("ListCursors", log_pb2.ListCursorsRequest(group=0)).end_offset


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

    if not IS_CONTROL:
        end_offset = get_end_offset(source)
        lose_hold(source)
        wait_until(lambda: get_end_offset(source) > end_offset, HOLD_TIMEOUT_S + 5)
    run_step(source, "backup", "run", "--once", "--to", url)

    with create_restore_target(1) as target:
        result = target.restore_backup(url, check=False)
        if result.returncode:
            report_result(EXPECTED, result.stderr, "--allow-lost-keys" in result.stderr)
        wait_until(lambda: not target.run_command("hold", "list").strip(), HOLD_TIMEOUT_S + 20, 1)
        holds, balance = target.run_command("hold", "list").strip(), get_balance(target.stub, 0, b"alice")

report_result(
    EXPECTED,
    f"at {time.strftime('%H:%M:%S', time.gmtime())}, Alice has {balance}, and the holds are [{holds}]",
    balance == 100 and not holds,
)
