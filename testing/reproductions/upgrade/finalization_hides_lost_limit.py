"""A repeated `finalize-upgrade` hides that the store has lost the removal of a retention limit.

Steps:
1. Initialize 2 nodes on etcd with release 0.6.0's command and a retention age of 8 s. Back etcd up, as before any upgrade.
2. Run `finalize-upgrade`. Remove the limit, which exits with 0. Append 4 records.
3. Stop the nodes, and restore etcd. Raise the idempotency window twice, so that the store's version equals the nodes'.
4. Start the nodes, and repeat `finalize-upgrade`, which the store has lost. --control omits that command.
5. Run `rebuild-store --restored-from-backup`.

Expected: no record is deleted.
Duration: about 45 s. Needs $TWINLOG_0_6.
"""

import time

from namespace_support import call_with_retries
from operator_support import IS_CONTROL, OperatorCluster
from rollback_support import replace_directory
from support import create_stub, find_binary, log_pb2, report_result

with OperatorCluster(node_count=2, node_flags=["--set", "storage.checkpoint_mb=1"]) as cluster:

    def copy_store(source_name, target_name):
        cluster.stop_process("etcd")
        replace_directory(cluster.directory / source_name, cluster.directory / target_name)
        cluster.start_etcd()
        time.sleep(3)

    def start_nodes():
        for node_id in range(2):
            cluster.start_node(node_id)

    cluster.start_etcd()
    time.sleep(2)
    start_nodes()
    flags = ["--groups", 1, "--retention-age", "8s", *cluster.store_flags]
    result = cluster.run_command("cluster", "init", *flags, binary=find_binary("TWINLOG_0_6"))
    assert result.returncode == 0 and cluster.wait_until_paired(30), result.stderr
    copy_store("etcd", "backup")
    for arguments in (["finalize-upgrade"], ["retention", "--retention-age", "0s"]):
        result = cluster.run_cluster_command(*arguments)
        assert result.returncode == 0, result.stderr
    for _ in range(4):
        cluster.append_values(0, [bytes(600_000)], [0])
    time.sleep(1)
    for node_id in range(2):
        cluster.stop_process(f"node-{node_id}")
    copy_store("backup", "etcd")
    for window in ("14d", "30d"):
        cluster.run_cluster_command("retention", "--idempotency-window", window)
    start_nodes()
    time.sleep(4)
    if not IS_CONTROL:
        cluster.run_cluster_command("finalize-upgrade")
    cluster.run_cluster_command("rebuild-store", "--restored-from-backup", "--disks-are-current", "--timeout", "10s")
    time.sleep(22)
    request = log_pb2.ReadRequest(group=0, from_offset=4)
    reply = call_with_retries([create_stub(cluster.endpoints[0])], "Read", request)
    cluster.print_log_lines("retention")

report_result("no record is deleted", f"{reply.start_offset} of 4 records are deleted", reply.start_offset == 0)
