# Covered by: only_the_own_ca_stays_trusted_without_its_issuer
"""A running node that must keep trusting its own CA also keeps trusting every other CA whose issuer is revoked.

Steps, on 2 nodes with default settings:
1. The root has issued two policy CAs, which have issued `servers` and `clients`. The CA file has the root and these two.
   With --control, it also has the policy CA of `servers`.
2. The root revokes the policy CA of `clients`. Append its list to the CA file, and wait 5 s.
3. `payments`, a certificate of `clients`, appends.

Expected: the append is rejected, because only the trust in `servers` is needed. Duration: about 15 s.
"""

import time

from command_support import summarize_output
from openssl_support import ChainedAuthority, OpensslCluster
from support import IS_CONTROL, report_result

with OpensslCluster(node_count=2) as cluster:
    root = ChainedAuthority(cluster.directory / "root", "root")
    server_policy, client_policy = (
        ChainedAuthority(cluster.directory / name, name, root) for name in ("policy-1", "policy-2")
    )
    servers = ChainedAuthority(cluster.directory / "servers", "servers", server_policy)
    clients = ChainedAuthority(cluster.directory / "clients", "clients", client_policy)
    for authority in (servers, clients):
        authority.get_identity_flags = lambda name, directory=authority.directory: [
            *("--tls-cert", directory / f"{name}.pem"),
            *("--tls-key", directory / f"{name}-key.pem"),
        ]
    for role in ("node", "witness", "operator"):
        servers.issue_certificate(role, role)
    clients.issue_certificate("payments", "client")
    certificates = "".join(
        each.certificate_path.read_text() for each in [root, servers, clients, *[server_policy] * IS_CONTROL]
    )
    cluster.authority, cluster.ca_path = servers, cluster.directory / "trusted.pem"
    cluster.replace_ca_file(certificates)
    (cluster.directory / "client-ca.pem").write_text(certificates)
    cluster.start_cluster(group_count=1)
    result = cluster.append_payment(clients, "payments")
    assert result.returncode == 0, result.stderr

    cluster.replace_ca_file(certificates + root.create_crl(client_policy.certificate_path))
    time.sleep(5)
    result = cluster.append_payment(clients, "payments")
    cluster.print_log_lines("CA file|revocation list")

report_result("the append is rejected", summarize_output(result, 120), result.returncode != 0)
