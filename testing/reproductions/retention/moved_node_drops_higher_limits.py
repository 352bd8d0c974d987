"""A node that returns at a new address after `rebuild-store` does not restore its higher retention limit, and deletes records.

Steps:
1. Start 2 nodes with 1 group and a retention size of 2 MB. Stop node 1.
2. Remove the limit, and append 24 records of 500 kB on node 0.
3. Stop node 0, and empty the store. Start node 1, and run `rebuild-store`.
4. Start node 0 on its disk with new ports, or with --control with its old ones. Run `add-node --no-rebalance` and `rebuild-store`.

Expected: the group has all 24 records (operations.md: "A node that has higher retention limits restores them when it returns").
Duration: about 40 s.
"""

import shutil
import time

from support import create_stub, log_pb2, report_result, wait_until
from operator_support import IS_CONTROL, OperatorCluster

with OperatorCluster(node_count=2, node_flags=["--set", "storage.checkpoint_mb=1"]) as cluster:

    def start_node(node_id):
        cluster.start_node(node_id)
        cluster.wait_until_listening(node_id)

    def get_start_offset():
        return (
            create_stub(cluster.endpoints[0])
            .Read(log_pb2.ReadRequest(group=0, from_offset=24), timeout=10)
            .start_offset
        )

    cluster.start_cluster(1, ["--retention-size", "2MB"])
    cluster.stop_process("node-1")
    cluster.run_cluster_command("retention", "--retention-size", "0")
    assert wait_until(lambda: cluster.get_metadata(0).retention.max_bytes == 0, 30), "node 0 still has the limit"
    for _ in range(24):
        cluster.append_values(0, [bytes(500_000)], [0])
        time.sleep(0.1)
    cluster.stop_process("node-0")
    for index in range(3):
        cluster.stop_process(f"witness-{index}", delete_marker=True)
        shutil.rmtree(cluster.directory / f"witness-{index}")
    for index in range(3):
        cluster.start_witness(index)
    start_node(1)
    time.sleep(3)
    cluster.run_cluster_command("rebuild-store", "--timeout", "3s")
    if not IS_CONTROL:
        cluster.endpoints[0] = f"{cluster.host}:{cluster.CLIENT_PORT + 50}"
        cluster.PEER_PORT += 50
    start_node(0)
    cluster.run_cluster_command("add-node", cluster.endpoints[0], "--no-rebalance")
    cluster.run_cluster_command("rebuild-store", "--disks-are-current")
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the rebuild"
    limits = cluster.run_cluster_command("retention").stdout.splitlines()[0]
    start_offset = wait_until(get_start_offset, 20)

report_result("no record is deleted", f"{limits}; {start_offset} of 24 records are deleted", start_offset == 0)
