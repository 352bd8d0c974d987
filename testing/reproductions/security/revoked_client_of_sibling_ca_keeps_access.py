# Covered by: list_of_a_sibling_ca_applies_and_leaves_the_other_one_trusted
"""A revoked client keeps its access if the CA file has two issuing CAs without their root.

Steps, on 2 nodes with default settings:
1. A root, which is not in the CA file, has issued the CAs `servers` and `clients`, which are. Neither has a path length.
   With --control, the file has the root too.
2. `clients` revokes `payments`. Append its list to the CA file, and wait 5 s.
3. `payments` appends.

Expected: the append is rejected. Duration: about 15 s.
"""

import time

from command_support import summarize_output
from openssl_support import ChainedAuthority, OpensslCluster
from support import IS_CONTROL, report_result

with OpensslCluster(node_count=2) as cluster:
    root = ChainedAuthority(cluster.directory / "root", "root")
    servers, clients = (ChainedAuthority(cluster.directory / name, name, root) for name in ("servers", "clients"))
    for authority in (servers, clients):
        authority.get_identity_flags = lambda name, directory=authority.directory: [
            *("--tls-cert", directory / f"{name}.pem"),
            *("--tls-key", directory / f"{name}-key.pem"),
        ]
    for role in ("node", "witness", "operator"):
        servers.issue_certificate(role, role)
    payments_path, _ = clients.issue_certificate("payments", "client")
    certificates = "".join(each.certificate_path.read_text() for each in [servers, clients, *[root] * IS_CONTROL])
    cluster.authority, cluster.ca_path = servers, cluster.directory / "trusted.pem"
    cluster.replace_ca_file(certificates)
    (cluster.directory / "client-ca.pem").write_text(certificates)
    cluster.start_cluster(group_count=1)
    result = cluster.append_payment(clients, "payments")
    assert result.returncode == 0, result.stderr

    cluster.replace_ca_file(certificates + clients.create_crl(payments_path))
    time.sleep(5)
    result = cluster.append_payment(clients, "payments")
    cluster.print_log_lines("CA file|revocation list")

report_result("the append is rejected", summarize_output(result, 120), result.returncode != 0)
