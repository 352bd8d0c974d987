# Covered by: disk_that_fills_without_the_witness_loses_no_record_and_recovers_with_the_witness
"""A pair that does not reach the store deletes records by a retention limit that was removed, once its disks fill.

Steps:
1. Start 2 nodes with 1 group and a retention size of 40 MB. Each data directory is a tmpfs of 220 MiB. Append 10 MB.
2. Cut both nodes off from the witness, and reject the operator's connections to them. --control omits both.
3. Remove the limit in the store. A connected client appends 5 MB/s for 36 s, and ignores DISK_FULL. Then end the cut.

Expected: no record is deleted. Duration: about 45 s. Needs unshare, ip and nft.
"""

import time

from namespace_support import enter_namespaces, run_tool
from operator_support import IS_CONTROL, OperatorCluster
from rollback_support import create_cut_rule
from storage_support import StorageCluster
from support import log_pb2, report_result

RECORDS = [{"value": bytes(500_000)}]
FIREWALL = """table inet operator {
    chain input { type filter hook input priority 0; tcp dport { 17000, 17001 } tcp flags syn reject with tcp reset; }
}"""


class Cluster(StorageCluster, OperatorCluster):
    def set_cuts(self, remotes):
        for node_id in () if IS_CONTROL else range(2):
            self.set_faults_and_wait(node_id, {"links": [create_cut_rule(remotes)] if remotes else []})


enter_namespaces()
with Cluster(2, ["storage.checkpoint_mb=2", "storage.min_free_disk_mb=32"]) as cluster:
    for node_id in range(2):
        cluster.mount_tmpfs(node_id, 220)
    cluster.start_cluster(1, ["--retention-size", "40MB"])
    for _ in range(20):
        cluster.append_records(0, RECORDS)
    cluster.set_cuts(cluster.witness_addresses)
    if not IS_CONTROL:
        run_tool("nft -f -", FIREWALL)
    result = cluster.run_cluster_command("retention", "--retention-size", "0")
    assert result.returncode == 0 or "the limits are stored" in result.stderr, result.stderr
    run_tool("nft flush ruleset")
    start_time = time.monotonic()
    for index in range(360):
        time.sleep(max(0, start_time + index / 10 - time.monotonic()))
        cluster.try_append(0, RECORDS)
    cluster.set_cuts([])
    reply = cluster.call_with_retries("Scan", log_pb2.ScanRequest(group=0))
    cluster.run_cluster_command("retention")

report_result(
    "no record is deleted",
    f"{reply.start_offset} of {reply.end_offset} records are deleted, although the store has no limit",
    reply.start_offset == 0,
)
