# Covered by: accepted_loss_ends_the_failure_of_a_scan_only_if_the_replica_knows_the_lost_keys
"""After `accept-loss` for one lost key, a change of the leader makes a successful scan omit all older keys too.

Steps, on 2 nodes with one group. The settings shorten the waits for a checkpoint and for the scrub:
1. Put 10 keys, each in a block of its own, and append 8 MB. Stop both nodes.
2. Flip one bit in the block of key-7 on both. Delete the key runs of node 1, which --control leaves out. Start both.
3. With node 0 as the leader, only key-7 is lost. Run `accept-loss`, after which a scan has 9 keys.
4. Make node 1 the leader, and scan again.

Expected: the scan has the same 9 keys, or fails. Duration: about 45 s.
"""

import os
import time

from rollback_support import IS_CONTROL, flip_bit
from storage_support import DiskCluster
from support import log_pb2, report_result, wait_until

MAX_KEY_RUN_BYTES = 16 << 10
PATTERN = b"<value-7>"


def append_record(cluster, **fields):
    request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=[fields])
    cluster.call_with_retries("Append", request)


def scan_keys(cluster):
    """Returns the keys that `twinlog scan` prints, or None if it fails."""
    result = cluster.run_command("scan", "--group", 0)
    return None if result.returncode else [line.split("\t")[2] for line in result.stdout.splitlines() if "\t" in line]


with DiskCluster(2, ["storage.checkpoint_mb=4", "storage.scrub_interval=2s"]) as cluster:
    cluster.start_led_by_node_0()
    for number in range(10):
        append_record(cluster, key=b"key-%d" % number, value=b"<value-%d>" % number + os.urandom(6000).hex().encode())
    for _ in range(8):
        append_record(cluster, value=os.urandom(1 << 20))
    time.sleep(3)
    for node_id in cluster.node_ids:
        cluster.stop_process(f"node-{node_id}")
    for node_id in cluster.node_ids:
        for path in (cluster.directory / f"node-{node_id}").glob("*.data"):
            contents = path.read_bytes()
            if PATTERN in contents:
                flip_bit(path, contents.index(PATTERN))
            elif node_id == 1 and len(contents) <= MAX_KEY_RUN_BYTES and not IS_CONTROL:
                path.unlink()
        cluster.start_node(node_id)
    assert wait_until(lambda: cluster.get_status().get("lost_records"), 40, 1), "the status lists no lost records"
    time.sleep(10)
    assert cluster.wait_until_paired(40), "the group is not paired after 40 s"

    cluster.run_cluster_command("move-leader", 0, "--to", 0)
    (lost,) = cluster.get_status()["lost_records"]
    arguments = ["accept-loss", "--group", 0, "--offsets", "{start}..{end}".format(**lost["offsets"])]
    assert wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 20, 1), f"{arguments} fails"
    expected_keys = scan_keys(cluster)
    assert len(expected_keys) == 9, f"node 0 returns {expected_keys}, expected 9 keys"

    time.sleep(15)
    cluster.run_cluster_command("move-leader", 0, "--to", 1)
    keys = scan_keys(cluster)
    print("get key-0:", cluster.run_command("get", "--group", 0, "key-0").stderr or "succeeds")

report_result(f"an error, or {expected_keys}", f"the scan returns {keys}", keys in (None, expected_keys))
