# Covered by: backup_follows_the_format_version_and_keeps_out_release_0_5
"""The runbook's upgrade leaves `backup run` of 0.5.0 running. It copies format version 6, and the queries then omit credits.

Steps, on 2 nodes with TLS and default settings:
1. Start the cluster and `backup run` with $TWINLOG_0_5. `shop` may pay from `alice` to `bob`, but may read neither key.
2. Follow docs/runbook.md#rolling-upgrade, which does not restart the backup. --control also restarts that with this release.
3. `shop` pays 10 three times, from group 0 to group 1. Finish the backup with `backup run --once` of this release.
4. Query the rows of the kind `outbox`.

Expected: three rows with the account `bob`. Duration: about 25 s.
"""

import time

import duckdb
from ledger_support import create_transfer
from openssl_support import OpensslCluster
from support import (
    CHANNEL_OPTIONS,
    IS_CONTROL,
    TWINLOG,
    append_with_retries,
    find_binary,
    grpc,
    log_pb2_grpc,
    report_result,
    wait_until,
)
from upgrade_support import MixedCluster

OLD_BINARY = find_binary("TWINLOG_0_5")


class MixedTlsCluster(OpensslCluster, MixedCluster):
    def create_log_stub(self, name):
        files = [(self.authority.directory / f"{stem}.pem").read_bytes() for stem in ("ca", f"{name}-key", name)]
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", "node.twinlog.internal")]
        credentials = grpc.ssl_channel_credentials(*files)
        return log_pb2_grpc.LogStub(grpc.secure_channel(self.endpoints[0], credentials, options))

    def start_cluster(self, group_count):
        super().start_cluster(group_count=2)

    def start_backup(self, binary):
        name, flags = "operator-backup", ["--interval", "300ms", "--endpoints", ",".join(self.endpoints)]
        self.binaries[name] = binary
        self.start_process(name, [binary, "backup", "run", "--to", self.directory / "backup", *flags], {})


with MixedTlsCluster(binary=OLD_BINARY) as cluster:
    cluster.start_tls_cluster("/CN=root")
    cluster.authority.issue_certificate("shop", "client")
    grant = ["cluster", "access", "grant", "shop", "transfer-in,transfer-out", "--prefix", ""]
    for arguments in ([*grant, *cluster.store_flags], ["append", "--group", 0, "--key", "alice", "--add", 100]):
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr
    cluster.start_backup(OLD_BINARY)

    cluster.default_binary = TWINLOG
    for node_id in range(2):
        cluster.terminate_process(f"node-{node_id}")
        cluster.start_node(node_id, binary=TWINLOG)
        assert cluster.wait_until_paired(60), f"the groups are not paired after the upgrade of node {node_id}"
    for index in range(3):
        cluster.terminate_process(f"witness-{index}")
        cluster.start_witness(index, binary=TWINLOG)
        time.sleep(2)
    if IS_CONTROL:
        cluster.terminate_process("operator-backup")
        cluster.start_backup(TWINLOG)
    cluster.run_command(*grant[:4], "id", "--prefix", "order-", *cluster.store_flags).check_returncode()
    finalization = ["cluster", "finalize-upgrade", *cluster.store_flags]
    assert wait_until(lambda: cluster.run_command(*finalization).returncode == 0, 30), "finalize-upgrade fails for 30 s"

    stub = cluster.create_log_stub("shop")
    for number in range(3):
        append_with_retries([stub], create_transfer(b"order-%d" % number, 0, b"alice", [(1, b"bob", 10)], minimum=0))
    time.sleep(4)
    cluster.stop_process("operator-backup")
    print(cluster.read_log("operator-backup"), end="")
    result = cluster.run_command("backup", "run", "--to", cluster.directory / "backup", "--once")
    assert result.returncode == 0, result.stderr
    query = f"SELECT decode(account) FROM '{cluster.directory}/backup/log/*/*.parquet' WHERE kind = 'outbox'"
    accounts = [account for (account,) in duckdb.sql(query).fetchall()]

report_result("three credits for bob", f"{len(accounts)} rows of the kind outbox", accounts == ["bob"] * 3)
