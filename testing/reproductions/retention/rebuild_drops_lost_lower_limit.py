# Expected failure: see journal/cluster/metadata-merge.md.
"""`rebuild-store` from an outdated cache undoes a lowered retention limit, even after the node that has it returns.

Steps, on 2 nodes with 1 group and a limit of 9 MB:
1. Kill node 1, and lower the limit to 5 MB.
2. Kill node 0, and empty the store. Start node 1, and run `rebuild-store`. --control starts node 0 first.
3. Start node 0, and run `rebuild-store` again.

Expected: both nodes have the limit of 5 MB. Duration: about 40 s.
"""

import time

from operator_support import IS_CONTROL, PaymentCluster
from support import report_result, wait_until


def list_limits():
    return [cluster.get_metadata(node_id).retention.max_bytes for node_id in range(2)]


with PaymentCluster(node_count=2) as cluster:
    cluster.start_cluster(1, ["--retention-size", "9MB"])
    initial_bytes = list_limits()[0]
    cluster.stop_process("node-1")
    cluster.append_values(0, [b"record"], [0])
    result = cluster.run_cluster_command("retention", "--retention-size", "5MB", "--yes")
    assert wait_until(lambda: cluster.get_metadata(0).retention.max_bytes < initial_bytes, 30), result.stderr
    lowered_bytes = cluster.get_metadata(0).retention.max_bytes
    cluster.stop_process("node-0")
    cluster.replace_witness_store()
    for node_id in (0, 1) if IS_CONTROL else (1, 0):
        cluster.start_node(node_id)
        time.sleep(3)
        cluster.run_cluster_command("rebuild-store", "--timeout", "3s")
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the rebuild"
    wait_until(lambda: list_limits() == [lowered_bytes] * 2, 20, 1)
    limits = list_limits()

report_result(f"max_bytes={lowered_bytes} on both nodes", f"max_bytes={limits}", limits == [lowered_bytes] * 2)
