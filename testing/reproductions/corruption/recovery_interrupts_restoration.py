"""A forced recovery retires a replica that is still fetching the entries of its WAL gap, and loses its later records.

Steps:
1. Append 120 records with two copies. Kill both nodes, and corrupt the follower's WAL records of offsets 5 to 94.
2. Start the leader on a backup with the first 100 records. No leader can be elected.
3. Start the follower. The rack link has a round trip of 300 ms, or of 0 with --control, so the gap takes about 4 s.
4. At once run `recover --all-unavailable` for each node in turn, until one command succeeds.

Expected (docs/reference/corruption.md#corrupt-wal-records): a recovery that keeps the better log loses nothing.
Duration: about 20 s.
"""

import itertools
import os
import shutil
import signal

import wal_support
from file_fault_support import IS_CONTROL, Cluster
from support import report_result

RECORD_COUNT, BACKUP_RECORD_COUNT, CORRUPT_OFFSETS, VALUE_BYTES = 120, 100, range(5, 95), 150_000


def append_values(offsets):
    """Returns the node ID of the leader."""
    for offset in offsets:
        reply = cluster.append_records([{"value": b"<%04d>" % offset + os.urandom(VALUE_BYTES)}])
    assert cluster.wait_until_paired(30), "the group is not paired after the appends"
    return reply.header.leader_node_id


with Cluster() as cluster:
    cluster.start_cluster(1)
    leader_id = append_values(range(BACKUP_RECORD_COUNT))
    follower_id = 1 - leader_id
    leader_directory, follower_directory = (cluster.directory / f"node-{node}" for node in (leader_id, follower_id))
    cluster.processes[f"node-{leader_id}"].send_signal(signal.SIGSTOP)
    shutil.copytree(leader_directory, cluster.directory / "backup")
    cluster.processes[f"node-{leader_id}"].send_signal(signal.SIGCONT)
    append_values(range(BACKUP_RECORD_COUNT, RECORD_COUNT))
    for node_id in (follower_id, leader_id):
        cluster.stop_process(f"node-{node_id}")

    for path, position in [
        wal_support.find_bytes(follower_directory, b"<%04d>" % offset) for offset in CORRUPT_OFFSETS
    ]:
        wal_support.overwrite_copies(path, position, b"!")
    shutil.rmtree(leader_directory)
    (cluster.directory / "backup").rename(leader_directory)
    for node_id in (leader_id, follower_id):
        delay = {"delay_ms": 0 if IS_CONTROL else 150}
        rule = {"remotes": [cluster.get_peer_address(1 - node_id)], "outbound": delay, "inbound": delay}
        cluster.set_faults(node_id, {"links": [rule]})
        cluster.start_node(node_id)

    for node_id in itertools.islice(itertools.cycle([leader_id, follower_id]), 200):
        result = cluster.run_command(
            "cluster", "recover", "--all-unavailable", "--keep-node", node_id, "--accept-data-loss"
        )
        print(result.stdout, end="")
        if result.returncode == 0:
            break
    records, error = cluster.read_records()
    assert error is None, f"the group is not readable after the recovery: {error}"

report_result(f"{RECORD_COUNT} records", f"{len(records)} records", len(records) == RECORD_COUNT)
