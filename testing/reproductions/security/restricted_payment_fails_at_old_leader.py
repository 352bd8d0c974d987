# Covered by: append_has_no_balance_limit_while_its_leader_may_be_of_release_0_5
"""During the upgrade, a restricted name's payment is rejected if a new node forwards it to a leader of 0.5.0.

Steps, on 2 nodes with TLS and default settings:
1. Start the cluster with $TWINLOG_0_5, and grant `points` credit, debit and both transfers on `loyalty/`.
   With --control, it may also read that prefix.
2. Restart node 1 with the new release. Node 0 leads.
3. `points` sends an `add` and a transfer to each node.

Expected: all four apply. Duration: about 10 s.
"""

from access_support import call_method, get_result_name, is_error
from ledger_support import create_transfer
from openssl_support import OpensslCluster
from support import CHANNEL_OPTIONS, IS_CONTROL, TWINLOG, create_payment, find_binary, grpc, log_pb2_grpc, report_result
from upgrade_support import MixedCluster


class MixedTlsCluster(OpensslCluster, MixedCluster):
    def create_log_stub(self, name, node_id):
        files = [(self.authority.directory / f"{stem}.pem").read_bytes() for stem in ("ca", f"{name}-key", name)]
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", "node.twinlog.internal")]
        credentials = grpc.ssl_channel_credentials(*files)
        return log_pb2_grpc.LogStub(grpc.secure_channel(self.endpoints[node_id], credentials, options))


with MixedTlsCluster(binary=find_binary("TWINLOG_0_5")) as cluster:
    cluster.start_tls_cluster("/CN=root")
    cluster.authority.issue_certificate("points", "client")
    operations = "credit,debit,transfer-in,transfer-out" + ",read" * IS_CONTROL
    result = cluster.run_command(
        "cluster", "access", "grant", "points", operations, "--prefix", "loyalty/", *cluster.store_flags
    )
    assert result.returncode == 0, result.stderr
    cluster.terminate_process("node-1")
    cluster.start_node(1, binary=TWINLOG)
    assert cluster.wait_until_paired(30), "the group is not paired after the upgrade of node 1"
    cluster.run_command("cluster", "move-leader", 0, "--to", 0, *cluster.store_flags)

    results = []
    for node_id in (0, 1):
        stub = cluster.create_log_stub("points", node_id)
        transfer = create_transfer(b"transfer-%d" % node_id, 0, b"loyalty/1", [(0, b"loyalty/2", 1)], minimum=0)
        for request in (create_payment(0, key=b"loyalty/1", delta=5), transfer):
            result = call_method(stub.Append, request)
            print(f"node {node_id}: {get_result_name(result)} {result.message if is_error(result) else ''}")
            results.append(get_result_name(result))

report_result("all four calls apply", results, results == ["OK"] * 4)
