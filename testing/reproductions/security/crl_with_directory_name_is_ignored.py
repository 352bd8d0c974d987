# Covered by: entry_applies_whatever_the_distribution_point_of_its_list
"""A CRL whose distribution point is a directory name revokes nothing, although the metric counts its entries.

Steps:
1. Start a cluster with certificates of an OpenSSL CA. The crlDistributionPoints of the client's certificate is CN=CRL1.
2. Revoke it with `openssl ca`, whose CRL has the same issuingDistributionPoint. `openssl verify` must reject it.
3. Append the CRL to the CA file of every process, wait 5 s, and append a payment with the revoked certificate.

Expected: the append fails, or the nodes reject the CA file, so that twinlog_revoked_certificates stays 0.
--control names the distribution point by a URI, which no process fetches.
Duration: about 10 s.
"""

import subprocess
import time

from openssl_support import OpensslCluster
from support import IS_CONTROL, report_result

POINT_NAME = "URI:http://pki.invalid/ca.crl" if IS_CONTROL else "dirName:point_name"
POINT_SECTIONS = f"[point]\nfullname={POINT_NAME}\n[point_name]\nCN=CRL1"

with OpensslCluster(node_count=2) as cluster:
    cluster.start_tls_cluster("/CN=payments-ca")
    authority = cluster.authority
    authority.issue_certificate("payments", "client", f"crlDistributionPoints=point\n{POINT_SECTIONS}")
    cluster.append_payment(authority, "payments").check_returncode()
    extension = f"issuingDistributionPoint=critical,@point\n{POINT_SECTIONS}"
    cluster.replace_ca_file(cluster.ca_path.read_text() + authority.create_revocation_list("payments", extension))
    command = ["openssl", "verify", "-crl_check", "-CAfile", cluster.ca_path, authority.directory / "payments.pem"]
    verification = subprocess.run(command, capture_output=True, text=True)
    assert "certificate revoked" in verification.stderr, f"OpenSSL does not report a revocation: {verification}"
    time.sleep(5)
    revoked_counts = [cluster.count_revoked_certificates(node_id) for node_id in range(2)]
    result = cluster.append_payment(authority, "payments")
    cluster.print_log_lines("TLS|CA file")

report_result(
    "the append fails, or twinlog_revoked_certificates is 0",
    f"twinlog_revoked_certificates={revoked_counts}; the append exits with {result.returncode}: {result.stdout}",
    result.returncode != 0 or revoked_counts == [0, 0],
)
