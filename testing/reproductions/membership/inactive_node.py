"""A rebooted node that cannot reach the witness is never replaced, and reports ready while its appends time out.

Steps:
1. Start 4 nodes with 8 groups. controller.dead_node_timeout is reduced from 15 minutes to 10 s.
2. Reboot node 0, with its links to the witness cut. It still reaches its peers.
3. Request /readyz of node 0, and append to each group through it. Wait up to 60 s for the groups to pair.

With --control, the links to the witness work.
Expected: node 0 forwards every append or is not ready, and the controller restores 8 paired groups.
Duration: about 75 s.
"""

import time

from support import IS_CONTROL, HTTP, ProcessCluster, create_stub, describe_error, grpc, log_pb2, report_result

with ProcessCluster(node_flags=["--set", "controller.dead_node_timeout=10s"]) as cluster:
    cluster.start_cluster()
    cluster.stop_process("node-0", delete_marker=True)
    if not IS_CONTROL:
        cut = {"remotes": cluster.witness_addresses, "outbound": {"cut": True}, "inbound": {"cut": True}}
        cluster.set_faults(0, {"links": [cut]})
    time.sleep(2)
    cluster.start_node(0)
    time.sleep(4)
    try:
        readiness_status = HTTP.open(f"http://{cluster.get_metrics_address(0)}/readyz", timeout=5).status
    except OSError as error:
        readiness_status = getattr(error, "code", "unreachable")
    stub, errors = create_stub(cluster.endpoints[0]), []
    for group in range(8):
        try:
            stub.Append(log_pb2.AppendRequest(group=group, records=[{"value": b"x"}]), timeout=2)
        except grpc.RpcError as error:
            errors.append(describe_error(error))
    print("first append error:", *errors[:1])
    is_paired = cluster.wait_until_paired(60)
    print(cluster.run_command("cluster", "status").stdout)
    paired_count = cluster.get_status()["groups"]["paired"]

report_result(
    "/readyz is not 200, or 0 of 8 appends fail at node 0; 8 groups paired within 60 s",
    f"/readyz {readiness_status}; {len(errors)} of 8 appends fail at node 0; {paired_count} groups paired",
    is_paired and (readiness_status != 200 or not errors),
)
