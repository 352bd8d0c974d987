# Smoke test: the merge check of this area.
"""A CA file that OpenSSL accepts works for twinlog too.

docs/reference/security.md replaces a CA through a file that holds both CAs. Operators build that file with `cat`.

Steps:
1. Start 2 nodes with TLS, and create a second CA.
2. Write CA files that hold the second CA and then the cluster's: with CRLF, with a byte order mark at the start of each part, and with a
   Latin-1 comment between the parts. --control joins the plain parts.
3. Check each with `openssl verify`, and run `twinlog get` with it.

Expected: every command succeeds.
Duration: about 10 s. Needs openssl.
"""

import subprocess

from support import TWINLOG, report_result
from file_fault_support import TlsCluster
from namespace_support import IS_CONTROL

BYTE_ORDER_MARK = b"\xef\xbb\xbf"

with TlsCluster(2) as cluster:
    cluster.start_cluster(1)
    cluster.create_pki(cluster.directory / "other-pki")
    other_ca, cluster_ca = (cluster.directory / "other-pki" / "ca.pem").read_bytes(), cluster.trust_path.read_bytes()
    bundles = {"plain": other_ca + cluster_ca}
    if not IS_CONTROL:
        bundles |= {
            "CRLF": (other_ca + cluster_ca).replace(b"\n", b"\r\n"),
            "two byte order marks": BYTE_ORDER_MARK + other_ca + BYTE_ORDER_MARK + cluster_ca,
            "Latin-1 comment": other_ca + "# Zürich\n".encode("latin-1") + cluster_ca,
        }
    bundle_path, (_, certificate_path, key_path), failures = (
        cluster.directory / "bundle.pem",
        cluster.get_tls_paths("operator"),
        {},
    )
    for name, contents in bundles.items():
        bundle_path.write_bytes(contents)
        subprocess.run(["openssl", "verify", "-CAfile", bundle_path, certificate_path], check=True, capture_output=True)
        result = subprocess.run(
            [
                TWINLOG,
                "get",
                "--json",
                "alice",
                "--endpoints",
                cluster.endpoints[0],
                "--tls-ca",
                bundle_path,
                "--tls-cert",
                certificate_path,
                "--tls-key",
                key_path,
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
        if result.returncode:
            failures[name] = result.stderr.strip().replace(str(cluster.directory), "")

report_result("failures: {}", f"failures: {failures}", not failures)
