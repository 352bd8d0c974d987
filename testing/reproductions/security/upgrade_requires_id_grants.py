# Covered by: finalization_requires_a_grant_of_ids_for_each_name_that_writes
"""The upgrade confines the IDs of an access list of 0.5.0, and denies none of the name's own payments.

Steps, on 2 nodes with TLS and default settings:
1. Start the cluster with $TWINLOG_0_5, and grant `points` credit on `loyalty/`. Restart both nodes with this release.
2. Run `finalize-upgrade`, which must refuse. --control omits this step.
3. Step node 1 back to 0.5.0, grant `points` the IDs `points-`, edit its list with 0.5.0, and upgrade node 1 again.
4. Run `finalize-upgrade`.

Expected: the key `points-N` applies throughout, and `order-N` only until step 4. Duration: about 20 s.
"""

import itertools

from access_support import call_method, get_result_name
from openssl_support import OpensslCluster
from support import CHANNEL_OPTIONS, IS_CONTROL, TWINLOG, create_payment, find_binary, grpc, log_pb2_grpc, report_result
from upgrade_support import MixedCluster

OLD_BINARY = find_binary("TWINLOG_0_5")
numbers = itertools.count()


class MixedTlsCluster(OpensslCluster, MixedCluster):
    def run_store_command(self, *arguments, binary):
        self.default_binary = binary
        return self.run_command("cluster", *arguments, *self.store_flags)

    def restart_node(self, node_id, binary):
        self.terminate_process(f"node-{node_id}")
        self.start_node(node_id, binary=binary)
        assert self.wait_until_paired(30), f"the group is not paired after the restart of node {node_id}"

    def grant_operation(self, operation, prefix, binary):
        result = self.run_store_command("access", "grant", "points", operation, "--prefix", prefix, binary=binary)
        assert result.returncode == 0, result.stderr

    def send_payments(self):
        """Returns the results of an own and of a foreign idempotency key at each node."""
        files = [(self.authority.directory / f"{stem}.pem").read_bytes() for stem in ("ca", "points-key", "points")]
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", "node.twinlog.internal")]
        results = []
        for endpoint, prefix in itertools.product(self.endpoints, (b"points-", b"order-")):
            with grpc.secure_channel(endpoint, grpc.ssl_channel_credentials(*files), options) as channel:
                request = create_payment(0, prefix + b"%d" % next(numbers), b"loyalty/1")
                results.append(get_result_name(call_method(log_pb2_grpc.LogStub(channel).Append, request)))
        return results


with MixedTlsCluster(binary=OLD_BINARY) as cluster:
    cluster.start_tls_cluster("/CN=root")
    cluster.authority.issue_certificate("points", "client")
    cluster.grant_operation("credit", "loyalty/", OLD_BINARY)
    for node_id in range(2):
        cluster.restart_node(node_id, TWINLOG)
    if not IS_CONTROL:
        result = cluster.run_store_command("finalize-upgrade", binary=TWINLOG)
        assert result.returncode != 0 and '["points"]' in result.stderr, result
    cluster.restart_node(1, OLD_BINARY)
    cluster.grant_operation("id", "points-", TWINLOG)
    cluster.grant_operation("read", "loyalty/", OLD_BINARY)
    results = [cluster.send_payments()]
    cluster.restart_node(1, TWINLOG)
    result = cluster.run_store_command("finalize-upgrade", binary=TWINLOG)
    assert result.returncode == 0, result.stderr
    results.append(cluster.send_payments())

expected = [["OK"] * 4, ["OK", "PERMISSION_DENIED"] * 2]
report_result(expected, results, results == expected)
