# Covered by: revoked_intermediate_outside_the_ca_file_revokes_the_cas_of_the_file_below_it
"""The revocation of an intermediate CA in a client's chain has no effect if the CA file has a CA below it.

Steps, on 2 nodes with TLS and default settings:
1. A root has issued a policy CA, which has issued an issuing CA. The CA file has the root and the issuing CA.
   --control omits the issuing CA. The client sends both intermediates in its chain, and with --omit-policy-ca only the issuing CA.
2. Append with that client.
3. The root revokes the only certificate of the policy CA. Append the root's list to the CA file, and wait 5 s.
4. Append again.

Expected: the second append is rejected. Duration: about 15 s.
"""

import sys
import time

from api_support import TlsCluster
from command_support import run_twinlog, summarize_output
from openssl_support import ChainedAuthority, replace_file
from support import IS_CONTROL, report_result


def read_certificates(*authorities):
    return "".join(authority.certificate_path.read_text() for authority in authorities)


def append_payment():
    flags = ["--tls-ca", client_ca_path, "--tls-cert", certificate_path, "--tls-key", key_path, "--timeout", "2s"]
    return run_twinlog("append", "--key", "alice", "--add", 1, "--endpoints", cluster.endpoints[0], *flags)


with TlsCluster() as cluster:
    ca_path, client_ca_path = cluster.tls_directory / "ca.pem", cluster.directory / "client-ca.pem"
    client_ca_path.write_text(ca_path.read_text())
    root = ChainedAuthority(cluster.directory / "root", "Root")
    policy_authority = ChainedAuthority(cluster.directory / "policy", "Policy", root)
    issuing_authority = ChainedAuthority(cluster.directory / "issuing", "Issuing", policy_authority)
    certificate_path, key_path = issuing_authority.issue_certificate("payments", "client")
    is_policy_omitted = "--omit-policy-ca" in sys.argv and not IS_CONTROL
    chain = [issuing_authority, *([] if is_policy_omitted else [policy_authority])]
    certificate_path.write_text(certificate_path.read_text() + read_certificates(*chain))
    ca_text = ca_path.read_text() + read_certificates(root, *([] if IS_CONTROL else [issuing_authority]))
    replace_file(ca_path, ca_text)
    time.sleep(3)
    assert (result := append_payment()).returncode == 0, f"the first append failed: {summarize_output(result)}"
    replace_file(ca_path, ca_text + root.create_crl(policy_authority.certificate_path))
    time.sleep(5)
    warnings = [line for line in cluster.list_warnings(0) if "TLS" in line]
    result = append_payment()
    # The command that stops the cluster would reject the file with the list.
    replace_file(ca_path, ca_text)
report_result(
    "the append is rejected",
    f"exit status {result.returncode}, {summarize_output(result, 120)!r}, warnings: {warnings}",
    result.returncode != 0,
)
