# Covered by: cas_with_the_issuer_of_the_own_ca_stay_trusted_without_that_issuer
"""An unrelated revocation stops a running cluster whose issuing CAs name their common issuer's key in two formats.

Steps, on 2 nodes with default settings:
1. The root has issued a policy CA, which has issued `rack-a`, `rack-b` and `witnesses`. The CA file has the root and
   these three. The last two have `authorityKeyIdentifier=keyid:always,issuer:always`. --control gives all only the key ID.
2. The root revokes another CA, `retired`, which has issued none of them. Append its list to the CA file, and wait 8 s.
3. A client of `rack-a` appends.

Expected: the append succeeds, because a node keeps trusting the CAs "of the same issuer". Duration: about 40 s.
"""

import time

from command_support import summarize_output
from openssl_support import ChainedAuthority, OpensslCluster
from support import IS_CONTROL, ProcessCluster, report_result


def get_identity_flags(authority, name):
    return ["--tls-cert", authority.directory / f"{name}.pem", "--tls-key", authority.directory / f"{name}-key.pem"]


class RackAuthorityCluster(OpensslCluster):
    def start_process(self, name, command, environment=None):
        authority = {"node-0": rack_a, "node-1": rack_b}.get(name, witnesses)
        flags = ["--tls-ca", self.ca_path, *get_identity_flags(authority, name.split("-")[0])]
        ProcessCluster.start_process(self, name, [*command, *flags], environment)


with RackAuthorityCluster(node_count=2) as cluster:
    root = ChainedAuthority(cluster.directory / "root", "root")
    policy, retired = (ChainedAuthority(cluster.directory / name, name, root) for name in ("policy", "retired"))
    rack_a, rack_b, witnesses = (
        ChainedAuthority(cluster.directory / name, name, policy) for name in ("rack-a", "rack-b", "witnesses")
    )
    if not IS_CONTROL:
        extensions = ["basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign,cRLSign"]
        extensions.append("authorityKeyIdentifier=keyid:always,issuer:always")
        for authority in (rack_b, witnesses):
            authority.create_certificate("ca", f"/CN={authority.directory.name}", extensions, policy)
    for authority, role in [(rack_a, "node"), (rack_b, "node"), (witnesses, "witness"), (rack_a, "operator")]:
        authority.issue_certificate(role, role)
    rack_a.issue_certificate("payments", "client")
    rack_a.get_identity_flags = lambda name: get_identity_flags(rack_a, name)
    authorities = [root, rack_a, rack_b, witnesses]
    certificates = "".join(authority.certificate_path.read_text() for authority in authorities)
    cluster.authority, cluster.ca_path = rack_a, cluster.directory / "trusted.pem"
    cluster.replace_ca_file(certificates)
    (cluster.directory / "client-ca.pem").write_text(certificates)
    cluster.start_cluster(group_count=1)
    result = cluster.append_payment(rack_a, "payments")
    assert result.returncode == 0, result.stderr

    cluster.replace_ca_file(certificates + root.create_crl(retired.certificate_path))
    time.sleep(8)
    result = cluster.append_payment(rack_a, "payments")
    cluster.print_log_lines("CA file|revocation list")

report_result("the append succeeds", summarize_output(result, 200), result.returncode == 0)
