# Covered by: calls_pass_through_relays_only_from_format_version_5
"""During the upgrade from release 0.4, a node sends a call to a relay of that release.

With --control, the upgraded node keeps its direct links.
"""

from support import IS_CONTROL, TWINLOG, append_with_retries, create_payment, find_binary, log_pb2, report_result
from upgrade_support import MixedCluster

with MixedCluster(8, binary=find_binary("TWINLOG_0_4")) as cluster:
    cluster.start_cluster(16)
    cluster.terminate_process("node-0")
    cluster.start_node(0, "--set", f"limits.max_mesh_nodes={8 if IS_CONTROL else 4}", binary=TWINLOG)
    assert cluster.wait_until_paired(60)
    stub = cluster.create_stubs()[0]
    placements = stub.GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups
    for group, placement in enumerate(placements):
        if 2 not in (placement.primary_node_id, placement.secondary_node_id):
            append_with_retries([stub], create_payment(group))
    metrics = {name.lower(): value for name, value in cluster.get_metrics(2).items()}
    call_count = metrics.get('call_duration_seconds_count{method="append"}', 0)

report_result("node 2 relays no call", f"it relays {call_count:.0f} calls", call_count == 0)
