"""Chooses the replica to keep as docs/runbook.md#lost-survivor says: the higher term, then the higher last index.

The former leader has uncommitted entries of term 1. The survivor has acknowledged writes of term 2, and returns on a
complete copy of its disk with --old-disk. --control sends the former leader no appends during the cut.
"""

import json

from support import create_stub, log_pb2, report_result, wait_until
from operator_support import IS_CONTROL, OperatorCluster

CUT = {"outbound": {"cut": True}, "inbound": {"cut": True}}
ACKNOWLEDGED_VALUES = [b"acknowledged %d" % index for index in range(5)]


def get_kept_replica(cluster, node_id):
    result = cluster.run_cluster_command(
        "recover", "--group", 0, "--keep-node", node_id, "--dry-run", "--json", uses_store=False, is_printed=False
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["groups"][0]["kept_replica"]


with OperatorCluster(node_count=2) as cluster:
    cluster.start_cluster(group_count=1)
    assert wait_until(lambda: cluster.append_values(0, [b"two copies"], [0]).header.leader_node_id == 0, 30), (
        "node 0 does not lead"
    )
    stub = create_stub(cluster.endpoints[0])
    stub.Read(log_pb2.ReadRequest(group=0), timeout=5)
    for node_id, witness_addresses in ((0, cluster.witness_addresses), (1, [])):
        remotes = [f"{cluster.host}:{port + 1 - node_id}" for port in (cluster.PEER_PORT, cluster.CLIENT_PORT)]
        cluster.set_faults_and_wait(node_id, {"links": [{"remotes": remotes + witness_addresses, **CUT}]})
    request = log_pb2.AppendRequest(group=0, no_forward=True, records=[log_pb2.NewRecord(value=b"never acknowledged")])
    for call in [stub.Append.future(request, timeout=1) for _ in range(0 if IS_CONTROL else 30)]:
        assert call.exception(), "an isolated leader has acknowledged an append"
    for value in ACKNOWLEDGED_VALUES:
        cluster.append_values(0, [value], [1])

    cluster.stop_process("node-1", delete_marker=True)
    for node_id in range(2):
        cluster.set_faults(node_id, {})
    assert wait_until(lambda: cluster.get_metrics(0)['led_groups{state="unavailable"}'] == 0, 40), (
        "node 0 has not stepped down"
    )
    cluster.start_node(1, "--old-disk")
    cluster.wait_until_listening(1)
    assert not cluster.wait_until_paired(5), "the group has resumed without a recovery"

    cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 1, "--dry-run", uses_store=False)
    replicas = [get_kept_replica(cluster, node_id) for node_id in range(2)]
    kept_node_id = max(replicas, key=lambda replica: (replica["term"], replica["last_index"]))["node_id"]
    recovery = cluster.run_cluster_command(
        "recover", "--group", 0, "--keep-node", kept_node_id, "--accept-data-loss", uses_store=False
    )
    assert recovery.returncode == 0, recovery.stderr
    values = [record.value for record in stub.Read(log_pb2.ReadRequest(group=0), timeout=10).records]
    kept_count = sum(value in values for value in ACKNOWLEDGED_VALUES)
    report_result(
        "the runbook's rule selects node 1, which has every acknowledged write",
        f"it selects node {kept_node_id}: {kept_count} of {len(ACKNOWLEDGED_VALUES)} acknowledged writes are left, "
        f"and {values.count(b'never acknowledged')} failed appends are applied",
        kept_count == len(ACKNOWLEDGED_VALUES),
    )
