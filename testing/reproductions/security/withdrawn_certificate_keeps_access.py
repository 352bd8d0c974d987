# Covered by: removal_of_an_authority_closes_only_its_connections_in_both_directions
"""An open connection appends and trims after its certificate's CA is removed everywhere, or after that certificate has expired.

--control makes the same calls on new connections.
"""

import shutil
import time

from file_fault_support import IS_CONTROL, TlsCluster
from support import create_payment, grpc, log_pb2, report_result

WAIT_S = 70

with TlsCluster() as cluster:
    cluster.start_cluster(1)
    old_directory, new_directory = cluster.pki_directory, cluster.directory / "new-pki"
    cluster.issue_certificate("withdrawn", "operator")
    cluster.create_pki(new_directory)
    old_ca, new_ca = ((directory / "ca.pem").read_bytes() for directory in (old_directory, new_directory))

    # The three steps of docs/reference/security.md#what-is-not-covered.
    cluster.trust_path.write_bytes(old_ca + new_ca)
    time.sleep(3)
    shutil.copytree(new_directory, old_directory, dirs_exist_ok=True)
    time.sleep(3)
    cluster.issue_with_openssl("expired", "operator", "/CN=expired", end_delay_s=8)
    open_stubs, unused_stubs = (
        {name: cluster.create_tls_stub(name) for name in ("withdrawn", "expired")} for _ in range(2)
    )
    for stub in open_stubs.values():
        stub.Append(create_payment(0), timeout=5)
    cluster.trust_path.write_bytes(new_ca)
    time.sleep(WAIT_S)
    assert cluster.wait_until_paired(30)

    accepted_calls = []
    for name, stub in (unused_stubs if IS_CONTROL else open_stubs).items():
        for method_name, request in (
            ("Append", create_payment(0)),
            ("Trim", log_pb2.TrimRequest(group=0, before_offset=2)),
        ):
            try:
                getattr(stub, method_name)(request, timeout=5)
                accepted_calls.append(f"{method_name} with the {name} certificate")
            except grpc.RpcError:
                pass
    report_result(f"no call is accepted after {WAIT_S} s", f"accepted: {accepted_calls}", not accepted_calls)
