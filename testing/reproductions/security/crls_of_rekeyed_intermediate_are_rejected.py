# Covered by: lists_of_both_keys_of_an_intermediate_outside_the_ca_file_apply
"""The lists of the old and the new key of an intermediate CA cannot both be in the CA file, unless that CA is too.

Steps, on 2 nodes with TLS and default settings:
1. The CA file has a root. Its intermediate has an old and a new key with one subject, and clients send it in their chains.
   --control gives the new key another subject.
2. Each key revokes one client. Append the old key's list to the CA file, and then the new key's.
3. Append with both revoked certificates, and with a valid one.

Expected: only the valid certificate is accepted. Duration: about 15 s.
"""

import time

from api_support import TlsCluster
from command_support import run_twinlog
from openssl_support import ChainedAuthority, replace_file
from support import IS_CONTROL, report_result


def issue_chain(authority, name):
    certificate_path, key_path = authority.issue_certificate(name, "client")
    certificate_path.write_text(certificate_path.read_text() + authority.certificate_path.read_text())
    return certificate_path, key_path


def is_accepted(certificate_path, key_path):
    flags = ["--tls-ca", client_ca_path, "--tls-cert", certificate_path, "--tls-key", key_path, "--timeout", "2s"]
    result = run_twinlog("append", "--key", "alice", "--add", 1, "--endpoints", cluster.endpoints[0], *flags)
    return result.returncode == 0


with TlsCluster() as cluster:
    ca_path, client_ca_path = cluster.tls_directory / "ca.pem", cluster.directory / "client-ca.pem"
    client_ca_path.write_text(ca_path.read_text())
    root = ChainedAuthority(cluster.directory / "root", "Root CA")
    old_authority = ChainedAuthority(cluster.directory / "old", "Issuing CA", root)
    new_authority = ChainedAuthority(cluster.directory / "new", "Issuing CA 2" if IS_CONTROL else "Issuing CA", root)
    authorities = {"revoked-old": old_authority, "revoked-new": new_authority, "valid": new_authority}
    identities = {name: issue_chain(authority, name) for name, authority in authorities.items()}
    ca_text = ca_path.read_text() + root.certificate_path.read_text()
    for name in ("revoked-old", "revoked-new"):
        ca_text += authorities[name].create_crl(identities[name][0])
        replace_file(ca_path, ca_text)
        time.sleep(4)
    print(*[line for line in cluster.list_warnings(0) if "TLS files" in line], sep="\n")
    accepted_names = [name for name, identity in identities.items() if is_accepted(*identity)]
report_result("only ['valid'] is accepted", f"{accepted_names} are accepted", accepted_names == ["valid"])
