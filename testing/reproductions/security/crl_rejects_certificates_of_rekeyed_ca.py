# Covered by: list_applies_only_to_the_key_that_has_signed_it
"""The CRL of a CA makes every certificate of its successor invalid if both CAs have the same subject.

Steps:
1. Start a cluster with certificates of an OpenSSL CA. Revoke one certificate, and append the CRL to the CA file.
2. Replace the CA as docs/reference/security.md describes: add a CA with a new key and the same subject to the CA file.
3. Wait 4 s, and append a payment with a certificate of the new CA.

Expected: the append succeeds.
--control leaves the CRL out of the CA file.
Duration: about 15 s.
"""

import time

from openssl_support import OpensslAuthority, OpensslCluster
from support import IS_CONTROL, report_result

SUBJECT = "/CN=payments-ca"

with OpensslCluster(node_count=2) as cluster:
    cluster.start_tls_cluster(SUBJECT)
    cluster.authority.issue_certificate("retired", "client")
    revocation_list = "" if IS_CONTROL else cluster.authority.create_revocation_list("retired")
    new_authority = OpensslAuthority(cluster.directory / "new-pki", SUBJECT)
    new_authority.issue_certificate("payments", "client")
    new_certificate = (new_authority.directory / "ca.pem").read_text()
    cluster.replace_ca_file(cluster.ca_path.read_text() + revocation_list + new_certificate)
    time.sleep(4)
    cluster.append_payment(cluster.authority, "operator").check_returncode()
    result = cluster.append_payment(new_authority, "payments")
    cluster.print_log_lines("TLS|CA file")

report_result("the append succeeds", f"exit status {result.returncode}: {result.stderr}", result.returncode == 0)
