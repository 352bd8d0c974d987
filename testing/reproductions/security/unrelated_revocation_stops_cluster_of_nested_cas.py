# Covered by: all_cas_below_the_missing_issuer_stay_trusted_if_the_own_one_is_nested
"""The revocation of an unrelated CA stops a running cluster if the nodes' CA is below the CA whose issuer the file lacks.

Steps, on 2 nodes with default settings:
1. The root has issued a policy CA, which has issued `cluster` and `witnesses`. `cluster` has issued `nodes`, the CA of
   both nodes, and the client `payments`. The CA file has all CAs but the policy CA. With --control, it has that too.
2. The root revokes another CA, `retired`, which has issued none of them. Append its list to the CA file, and wait 8 s.
3. `payments` appends. Kill the leader, and append with a certificate of `nodes`.

Expected: both appends succeed, because a node that needs `cluster` "keeps trusting that CA and the others of the same
issuer". Duration: about 40 s.
"""

import json
import time

from command_support import summarize_output
from openssl_support import ChainedAuthority, OpensslCluster
from support import IS_CONTROL, ProcessCluster, report_result


def get_identity_flags(authority, name):
    return ["--tls-cert", authority.directory / f"{name}.pem", "--tls-key", authority.directory / f"{name}-key.pem"]


class NestedAuthorityCluster(OpensslCluster):
    def start_process(self, name, command, environment=None):
        role = name.split("-")[0]
        flags = ["--tls-ca", self.ca_path, *get_identity_flags(nodes if role == "node" else witnesses, role)]
        ProcessCluster.start_process(self, name, [*command, *flags], environment)


with NestedAuthorityCluster(node_count=2) as cluster:
    root = ChainedAuthority(cluster.directory / "root", "root")
    policy, retired = (ChainedAuthority(cluster.directory / name, name, root) for name in ("policy", "retired"))
    parent, witnesses = (ChainedAuthority(cluster.directory / name, name, policy) for name in ("cluster", "witnesses"))
    nodes = ChainedAuthority(cluster.directory / "nodes", "nodes", parent)
    for authority, role in [(nodes, "node"), (witnesses, "witness"), (nodes, "operator")]:
        authority.issue_certificate(role, role)
    parent.issue_certificate("payments", "client")
    for authority in (parent, nodes):
        authority.get_identity_flags = lambda name, authority=authority: get_identity_flags(authority, name)
    authorities = [root, parent, nodes, witnesses, *[policy] * IS_CONTROL]
    certificates = "".join(authority.certificate_path.read_text() for authority in authorities)
    cluster.authority, cluster.ca_path = nodes, cluster.directory / "trusted.pem"
    cluster.replace_ca_file(certificates)
    (cluster.directory / "client-ca.pem").write_text(certificates)
    cluster.start_cluster(group_count=1)
    result = cluster.append_payment(parent, "payments")
    assert result.returncode == 0, result.stderr

    cluster.replace_ca_file(certificates + root.create_crl(retired.certificate_path))
    time.sleep(8)
    client_result = cluster.append_payment(parent, "payments")
    reply = json.loads(cluster.run_command("get", "--group", 0, "alice", "--json").stdout)
    cluster.stop_process(f"node-{reply['leader_node_id']}")
    time.sleep(3)
    failover_result = cluster.append_payment(nodes, "operator")

report_result(
    "both appends succeed",
    f"payments: {summarize_output(client_result, 100)}; after the failover: {summarize_output(failover_result, 160)}",
    client_result.returncode == failover_result.returncode == 0,
)
