# Covered by: renewal_beside_a_missing_issuer_applies_and_ends_the_trust_in_the_former_ca
"""A running node whose CA file lacks an issuer ignores its renewed certificate, and keeps trusting a revoked CA for the old one.

Steps, on 2 nodes with default settings:
1. The root has issued a policy CA, which has issued `servers` and `clients`. The CA file has the root and these two.
2. The policy CA is compromised. Issue the servers' certificates from the root instead, put the root's list with the
   policy CA into the CA file, and then replace the certificate files. --control replaces the certificate files first.
3. Wait 8 s. `payments`, a certificate of `clients`, appends.

Expected: the append is rejected, because no server's certificate needs a CA below the revoked one, and an operator of the
root can append. Duration: about 25 s.
"""

import time

from command_support import summarize_output
from openssl_support import ChainedAuthority, OpensslCluster, replace_file
from support import IS_CONTROL, report_result


def renew_certificates():
    for role in ("node", "witness"):
        for path in root.issue_certificate(role, role):
            replace_file(servers.directory / path.name, path.read_text())


def revoke_policy_ca():
    cluster.replace_ca_file(certificates + root.create_crl(policy.certificate_path))


with OpensslCluster(node_count=2) as cluster:
    root = ChainedAuthority(cluster.directory / "root", "root")
    policy = ChainedAuthority(cluster.directory / "policy", "policy", root)
    servers, clients = (ChainedAuthority(cluster.directory / name, name, policy) for name in ("servers", "clients"))
    for authority in (root, servers, clients):
        authority.get_identity_flags = lambda name, directory=authority.directory: [
            *("--tls-cert", directory / f"{name}.pem"),
            *("--tls-key", directory / f"{name}-key.pem"),
        ]
    for role in ("node", "witness", "operator"):
        servers.issue_certificate(role, role)
    root.issue_certificate("operator", "operator")
    clients.issue_certificate("payments", "client")
    certificates = "".join(authority.certificate_path.read_text() for authority in (root, servers, clients))
    cluster.authority, cluster.ca_path = servers, cluster.directory / "trusted.pem"
    cluster.replace_ca_file(certificates)
    (cluster.directory / "client-ca.pem").write_text(certificates)
    cluster.start_cluster(group_count=1)
    result = cluster.append_payment(clients, "payments")
    assert result.returncode == 0, result.stderr

    for step in (renew_certificates, revoke_policy_ca)[:: 1 if IS_CONTROL else -1]:
        step()
        time.sleep(4)
    time.sleep(4)
    result = cluster.append_payment(clients, "payments")
    operator_result = cluster.append_payment(root, "operator")
    assert operator_result.returncode == 0, operator_result.stderr
    cluster.print_log_lines("CA file|TLS")

report_result("the append is rejected", summarize_output(result, 120), result.returncode != 0)
