# Covered by: acceptance_of_a_loss_ends_when_the_holder_restores_the_records
"""An accepted loss stays accepted after its repair, so a scan silently omits the keys of a new loss at those offsets.

Steps, on 4 nodes with 2 groups. The settings shorten the waits for a checkpoint, a rebuild and the scrub:
1. Pay 500 to alice. Kill node 1, and corrupt that block on node 0. The group is rebuilt with a lost range.
2. Run `accept-loss`, which --control leaves out. Start node 1, which restores all records, so that a scan has alice.
3. Corrupt that block on every node, and wait for the new lost range.

Expected: the scan fails, since no operator has accepted the new loss. Duration: about 70 s.
"""

import os
import time

from ledger_support import NO_MINIMUM, create_transfer
from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

MEMO = b"memo of the deposit"
SETTINGS = ["shard.preferred_rack=rack-a", "storage.checkpoint_mb=4", "controller.dead_node_timeout=5s"]
SETTINGS += ["storage.scrub_interval=2s"]


def scan_group(cluster):
    """Returns whether `twinlog scan` prints alice, or None if it fails."""
    result = cluster.run_command("scan", "--group", 0)
    return None if result.returncode else "alice" in result.stdout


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
    (lost,) = cluster.get_status()["lost_records"]
    if not IS_CONTROL:
        result = cluster.run_command(
            "accept-loss", "--group", 0, "--offsets", "{start}..{end}".format(**lost["offsets"])
        )
        assert result.returncode == 0, result.stderr
    restore_records(cluster)
    assert wait_until(lambda: scan_group(cluster), 20, 1), "the scan lacks alice after the repair"
    time.sleep(15)

    with cluster.pause_processes(*(f"node-{node_id}" for node_id in cluster.node_ids)):
        for path in cluster.directory.glob("node-*/*.data"):
            if (position := path.read_bytes().find(MEMO)) >= 0:
                flip_bit(path, position)
    assert wait_until(lambda: cluster.get_status()["lost_records"], 40, 1), "the status lists no new lost records"
    time.sleep(8)
    has_alice = scan_group(cluster)

report_result(
    "the scan fails",
    "the scan fails" if has_alice is None else f"the scan succeeds, has_alice={has_alice}",
    has_alice is not False,
)
