# Covered by: revoked_intermediate_in_the_ca_file_revokes_all_below_it
"""The root's CRL does not revoke an intermediate CA that is in the CA file, and no node warns of that.

Steps:
1. Add the chain of a client CA to the CA file: a root and an intermediate. --control adds only the root.
2. Append with a certificate of the intermediate.
3. Revoke the intermediate, append the root's CRL to the CA file, and wait 5 s.
4. Append again.

Expected: the second append is rejected. Duration: about 15 s.
"""

import time

from api_support import TlsCluster
from command_support import run_twinlog, summarize_output
from openssl_support import ChainedAuthority, replace_file
from support import IS_CONTROL, report_result

with TlsCluster() as cluster:
    ca_path, client_ca_path = cluster.tls_directory / "ca.pem", cluster.directory / "client-ca.pem"
    client_ca_path.write_text(ca_path.read_text())
    root = ChainedAuthority(cluster.directory / "root", "Root CA")
    intermediate = ChainedAuthority(cluster.directory / "intermediate", "Issuing CA", root)
    certificate_path, key_path = intermediate.issue_certificate("payments", "client")
    certificate_path.write_text(certificate_path.read_text() + intermediate.certificate_path.read_text())

    def append_payment():
        flags = ["--tls-ca", client_ca_path, "--tls-cert", certificate_path, "--tls-key", key_path, "--timeout", "2s"]
        return run_twinlog("append", "--key", "alice", "--add", 1, "--endpoints", cluster.endpoints[0], *flags)

    authorities = [root] if IS_CONTROL else [root, intermediate]
    ca_text = ca_path.read_text() + "".join(authority.certificate_path.read_text() for authority in authorities)
    replace_file(ca_path, ca_text)
    time.sleep(3)
    assert (result := append_payment()).returncode == 0, f"the first append failed: {summarize_output(result)}"
    warning_count = len(cluster.list_warnings(0))
    replace_file(ca_path, ca_text + root.create_crl(intermediate.certificate_path))
    time.sleep(5)
    warnings = [line for line in cluster.list_warnings(0)[warning_count:] if "TLS" in line or "revoked" in line]
    result = append_payment()
    verification = root.run_openssl("crl", "-in", ca_path, "-noout", "-text")
    assert "Serial Number" in verification, "the CA file has no revoked serial number"
report_result(
    "the append is rejected",
    f"exit status {result.returncode}, {summarize_output(result, 120)!r}, warnings: {warnings}",
    result.returncode != 0,
)
