# Covered by: authority_with_a_repeated_attribute_neither_revokes_nor_issues
"""`tls revoke` writes a CRL that revokes nothing if the CA's subject repeats an attribute, as DC=com/DC=example does.

Steps:
1. Start a cluster with certificates of an OpenSSL CA with such a subject.
2. Run `twinlog tls revoke` for the client's certificate in the CA's directory.
3. Copy its ca.pem over the CA file of every process, wait 5 s, and append a payment with the revoked certificate.

Expected: `tls revoke` fails, or the append fails.
--control gives the CA a subject with one DC attribute.
Duration: about 15 s.
"""

import subprocess
import time

from openssl_support import OpensslCluster, run_openssl
from support import IS_CONTROL, TWINLOG, report_result

with OpensslCluster(node_count=2) as cluster:
    cluster.start_tls_cluster(("" if IS_CONTROL else "/DC=com") + "/DC=example/CN=payments-ca")
    authority = cluster.authority
    authority.issue_certificate("payments", "client")
    cluster.append_payment(authority, "payments").check_returncode()
    command = [TWINLOG, "tls", "revoke", "--dir", authority.directory, "--name", "payments"]
    revocation = subprocess.run(command, capture_output=True, text=True)
    outcome, is_correct = f"tls revoke fails: {revocation.stderr}", True
    if revocation.returncode == 0:
        print(revocation.stdout, run_openssl(authority.directory, "crl -in ca.pem -noout -issuer").stdout)
        cluster.replace_ca_file((authority.directory / "ca.pem").read_text())
        time.sleep(5)
        revoked_counts = [cluster.count_revoked_certificates(node_id) for node_id in range(2)]
        result = cluster.append_payment(authority, "payments")
        outcome = f"twinlog_revoked_certificates={revoked_counts}; the append exits with {result.returncode}"
        is_correct = result.returncode != 0

report_result("`tls revoke` or the append fails", outcome, is_correct)
