"""While leadership returns to a restarted node, the other node's event loop is saturated, and its groups count as unavailable.

Steps:
1. Start 2 nodes with 100,000 groups, the documented maximum. --control uses 4,000.
2. Kill node 1, wait until node 0 leads every group, and start node 1 again.
3. After 45 s, check that payments succeed. Run `cluster status` and request /healthz, 10 times each.

Expected: in at least 8 samples, the groups are not reported as unavailable, and /healthz answers 200.
Duration: about 120 s.
"""

import time

from support import (
    HTTP,
    ProcessCluster,
    append_with_retries,
    create_payment,
    create_stub,
    grpc,
    report_result,
    wait_until,
)
from namespace_support import IS_CONTROL

GROUP_COUNT = 4000 if IS_CONTROL else 100000
with ProcessCluster(2) as cluster:

    def count_led_groups(node_id, state):
        try:
            return cluster.get_metrics(node_id).get(f'led_groups{{state="{state}"}}', 0)
        except OSError:
            return 0

    def is_healthy():
        try:
            return HTTP.open(f"http://{cluster.get_metrics_address(0)}/healthz", timeout=10).status == 200
        except OSError:
            return False

    for index in range(3):
        cluster.start_witness(index)
    for node_id in range(2):
        cluster.start_node(node_id)
    result = cluster.run_command("cluster", "init", "--groups", GROUP_COUNT, *cluster.store_flags)
    assert result.returncode == 0, result.stderr
    time.sleep(15)
    # A group that has never had a leader needs both replicas for its first election.
    assert wait_until(lambda: sum(count_led_groups(node_id, "paired") for node_id in range(2)) == GROUP_COUNT, 60, 1), (
        "the new groups are not paired after 75 s"
    )
    cluster.stop_process("node-1")
    assert wait_until(lambda: count_led_groups(0, "solo") > 0.99 * GROUP_COUNT, 60, 1), (
        "node 0 does not lead the groups alone after 60 s"
    )
    cluster.start_node(1)
    time.sleep(8 if IS_CONTROL else 45)
    stubs = [create_stub(address) for address in cluster.endpoints]
    try:
        copy_counts = [
            append_with_retries(stubs, create_payment(group)).copies for group in range(0, GROUP_COUNT, 1999)
        ]
    except grpc.RpcError as error:
        report_result("every sampled group commits", f"a payment fails for 30 s with {error.code().name}", False)
    print(f"all {len(copy_counts)} sampled groups commit, {copy_counts.count(2)} with two copies")
    statuses = [cluster.get_status() for _ in range(10)]
    unavailable_counts = [status["groups"]["unavailable"] if status else GROUP_COUNT for status in statuses]
    print(f"unavailable groups: {unavailable_counts}")
    wrong_count = sum(count > GROUP_COUNT // 10 for count in unavailable_counts)
    unhealthy_count = sum(not is_healthy() for _ in range(10))

report_result(
    "under 3 of 10 statuses report a tenth of the groups as unavailable; under 3 of 10 health checks fail",
    f"{wrong_count} of 10 statuses report a tenth of the groups as unavailable; {unhealthy_count} of 10 health checks fail",
    wrong_count < 3 and unhealthy_count < 3,
)
