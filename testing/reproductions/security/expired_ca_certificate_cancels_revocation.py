# Covered by: expired_certificate_does_not_keep_a_revoked_intermediate_trusted
"""A revoked intermediate CA keeps its access if the CA file still has its earlier, expired certificate.

Steps, on 2 nodes with TLS and default settings:
1. An intermediate CA has been renewed with the same key. The CA file has the root and both of its certificates, of which
   the first has expired. --control omits the expired one.
2. Append with a client certificate of the intermediate, without a chain.
3. The root revokes the intermediate's only valid certificate. Append the root's list to the CA file, and wait 5 s.
4. Append again.

Expected: the second append is rejected. Duration: about 15 s.
"""

import time

from api_support import TlsCluster
from command_support import run_twinlog, summarize_output
from openssl_support import ChainedAuthority, replace_file
from support import IS_CONTROL, report_result


def create_expired_certificate():
    """Returns a certificate of the intermediate's key and subject whose validity ends at once."""
    (intermediate.directory / "extensions.cnf").write_text("basicConstraints=critical,CA:TRUE\n")
    intermediate.run_openssl(*"req -new -key ca-key.pem -config openssl.cnf -out ca.csr -subj /CN=Issuing".split())
    issuer_flags = ["-CA", root.certificate_path, "-CAkey", root.directory / "ca-key.pem"]
    return intermediate.run_openssl(*"x509 -req -in ca.csr -days 0 -extfile extensions.cnf".split(), *issuer_flags)


def append_payment():
    flags = ["--tls-ca", client_ca_path, "--tls-cert", certificate_path, "--tls-key", key_path, "--timeout", "2s"]
    return run_twinlog("append", "--key", "alice", "--add", 1, "--endpoints", cluster.endpoints[0], *flags)


with TlsCluster() as cluster:
    ca_path, client_ca_path = cluster.tls_directory / "ca.pem", cluster.directory / "client-ca.pem"
    client_ca_path.write_text(ca_path.read_text())
    root = ChainedAuthority(cluster.directory / "root", "Root")
    intermediate = ChainedAuthority(cluster.directory / "intermediate", "Issuing", root)
    certificate_path, key_path = intermediate.issue_certificate("payments", "client")
    ca_text = ca_path.read_text() + root.certificate_path.read_text() + intermediate.certificate_path.read_text()
    if not IS_CONTROL:
        ca_text += create_expired_certificate()
    replace_file(ca_path, ca_text)
    time.sleep(3)
    assert (result := append_payment()).returncode == 0, f"the first append failed: {summarize_output(result)}"
    warning_count = len(cluster.list_warnings(0))
    replace_file(ca_path, ca_text + root.create_crl(intermediate.certificate_path))
    time.sleep(5)
    warnings = [line for line in cluster.list_warnings(0)[warning_count:] if "TLS" in line or "revoked" in line]
    result = append_payment()
report_result(
    "the append is rejected",
    f"exit status {result.returncode}, {summarize_output(result, 120)!r}, warnings: {warnings}",
    result.returncode != 0,
)
