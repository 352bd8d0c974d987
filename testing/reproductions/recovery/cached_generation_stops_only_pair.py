# Covered by: short_scenarios_have_no_violation
"""A node without a replica returns with a later generation in its cache, and both replicas of the only log stop for good.

Nodes 0 and 1 hold the group. Nodes 2 and 3 never have a replica, and are attested only as possible holders.
1. Back up node 0. Node 0 is then recovered twice as a solo leader.
2. Every process stops. The store and the disks of nodes 0 and 1 are lost.
3. Start node 0 on its backup with --old-disk, and node 1 on an empty disk. Run `rebuild-store` and `recover`, which gives
   another generation. Append a value with two copies.
4. Start nodes 2 and 3. With --control they start before `rebuild-store`. With --one-recovery, step 1 has one recovery.

Expected: the value stays readable.
"""

import shutil
import sys
import time

from rollback_support import create_cut_rule
from single_group_support import IS_CONTROL, SingleGroupCluster, parse_new_generation
from support import describe_error, grpc, report_result, wait_until

RECOVERY_COUNT = 1 if "--one-recovery" in sys.argv else 2


def recover_group(cluster, stopped_node_ids=()):
    flags = [f"--stopped-node={node_id}" for node_id in stopped_node_ids]
    result = cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 0, "--accept-data-loss", *flags)
    assert result.returncode == 0, f"the forced recovery failed: {result.stderr}"
    return parse_new_generation(result)


def wait_for_generation(cluster, node_ids, generation):
    assert wait_until(lambda: all(cluster.get_cached_generation(node_id) >= generation for node_id in node_ids), 50), (
        f"one of the nodes {node_ids} has not cached generation {generation} after 50 s"
    )


with SingleGroupCluster(4) as cluster:
    cluster.start_cluster(group_count=1)
    cluster.put_value([0], b"key", b"in-backup", min_copies=2)
    cluster.stop_process("node-0")
    shutil.copytree(cluster.get_data_directory(0), cluster.directory / "backup")
    cluster.start_node(0)
    assert cluster.wait_until_paired(30), "the group is not paired after the backup"
    cluster.stop_process("node-1")
    cluster.put_value([0], b"key", b"solo")
    for node_id in (0, 1):
        cluster.set_faults(node_id, {"links": [create_cut_rule([f"{cluster.host}:{cluster.PEER_PORT + 1 - node_id}"])]})
    cluster.start_node(1)
    wait_for_generation(cluster, [1], 1)
    time.sleep(2)
    for _ in range(RECOVERY_COUNT):
        lost_generation = recover_group(cluster)
    for node_id in (0, 1):
        cluster.set_faults(node_id, {})
    assert cluster.wait_until_paired(30), "the group is not paired after the first recoveries"
    wait_for_generation(cluster, range(4), lost_generation)

    for name in list(cluster.processes):
        cluster.stop_process(name, delete_marker=True)
        if name not in ("node-2", "node-3"):
            shutil.rmtree(cluster.directory / name)
    shutil.move(cluster.directory / "backup", cluster.get_data_directory(0))
    for index in range(3):
        cluster.start_witness(index)
    first_node_ids = {0, 1, 2, 3} if IS_CONTROL else {0, 1}
    for node_id in first_node_ids:
        cluster.start_node(node_id, *(["--old-disk"] if node_id == 0 else []))
    wait_for_generation(cluster, first_node_ids - {1}, 1)
    time.sleep(5)
    result = cluster.run_cluster_command("rebuild-store", "--timeout", "3s")
    print(f"rebuild-store: exit status {result.returncode}, {result.stdout.strip() or result.stderr.strip()}")
    wait_for_generation(cluster, first_node_ids, 1)
    time.sleep(3)
    recover_group(cluster, {2, 3} - first_node_ids)
    assert cluster.wait_until_paired(30), "the group is not paired after the last recovery"
    reply = cluster.put_value([0], b"key", b"confirmed", min_copies=2)
    print(f"b'confirmed' is acknowledged with copies={reply.copies} in generation {reply.header.generation}")

    for node_id in {2, 3} - first_node_ids:
        cluster.start_node(node_id)
    wait_for_generation(cluster, range(4), lost_generation)
    time.sleep(10)
    reply = cluster.get_key(0, b"key")
    outcome = describe_error(reply) if isinstance(reply, grpc.RpcError) else reply.results[0].record.value
    if outcome != b"confirmed":
        print(cluster.run_command("cluster", "status").stdout)
        for node_id in (0, 1):
            result = cluster.run_cluster_command("recover", "--group", 0, "--keep-node", node_id, "--dry-run")
            print(f"recover --keep-node {node_id} --dry-run:\n{result.stdout}{result.stderr}")
report_result(b"confirmed", outcome, outcome == b"confirmed")
