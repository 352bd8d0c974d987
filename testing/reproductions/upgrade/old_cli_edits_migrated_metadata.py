"""Between `migrate` and `finalize-upgrade`, a command of release 0.1.0 drops the idempotency window.

Steps:
1. Start 4 nodes of release 0.2.0 ($TWINLOG_0_2) with a window of 30 days, stop every process, and run `migrate` on each node.
2. Start every process with the new binary.
3. Run `cluster drain-node 2` of release 0.1.0 ($TWINLOG_0_1).

With --control, the present release runs the command.
Expected: the nodes adopt a later version of the metadata, whose window is 30 days.
Duration: about 15 s.
"""

# Covered by: fields_that_a_command_of_release_0_1_has_dropped_are_restored_beside_its_edit

from support import IS_CONTROL, TWINLOG, create_stub, find_binary, log_pb2, report_result, wait_until
from upgrade_support import MixedCluster


def fetch_metadata(address):
    return create_stub(address).GetMetadata(log_pb2.GetMetadataRequest(), timeout=10)


with MixedCluster(4, binary=find_binary("TWINLOG_0_2")) as cluster:
    cluster.start_cluster(init_flags=["--idempotency-window", "30d"])
    for name in sorted(cluster.processes):
        cluster.terminate_process(name)
    cluster.default_binary = TWINLOG
    for node_id in range(4):
        result = cluster.run_command("migrate", "--data-dir", cluster.directory / f"node-{node_id}")
        assert result.returncode == 0, f"migrate of node {node_id} failed: {result.stderr}"
        cluster.start_node(node_id)
    for index in range(3):
        cluster.start_witness(index)
    assert wait_until(lambda: cluster.wait_until_paired(5), 40), "the migrated cluster is not paired after 40 s"

    previous = fetch_metadata(cluster.endpoints[0])
    result = cluster.run_store_command("drain-node", 2, binary=TWINLOG if IS_CONTROL else find_binary("TWINLOG_0_1"))
    print(f"drain-node exits with status {result.returncode}:", (result.stdout + result.stderr).strip()[-300:])
    is_adopted = wait_until(lambda: fetch_metadata(cluster.endpoints[0]).version > previous.version, 30)
    assert is_adopted, f"node 0 still has metadata version {previous.version} after 30 s"
    window_days = fetch_metadata(cluster.endpoints[0]).retention.idempotency_window_ms // 86_400_000

report_result("idempotency window 30 days", f"idempotency window {window_days or 7} days", window_days == 30)
