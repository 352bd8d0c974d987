"""The certificates of a run with TLS, and the episode that renews and revokes them and replaces their CA."""

import os
import subprocess
import time

from support import TWINLOG, grpc, log_pb2

from bypass_episodes import SERVED_KINDS
from connections import TLS_FILE_KINDS, create_stub, list_tls_paths

# The gRPC stubs reload no file. So their CA stays, and they trust both CAs between which the other certificates alternate.
STUB_CA, ALTERNATING_CAS = "ca-stubs", ("ca-0", "ca-1")
ROLES = {"node": "node", "clone": "node", "witness": "witness", "relay": "relay", "guest": "client"}
# docs/reference/security.md allows a second to reload a file, and about 3 s to close the connections of a revoked certificate.
RELOAD_TIMEOUT_S, REVOCATION_TIMEOUT_S = 2, 5


class TlsEpisodes:
    """A part of FaultCluster. Each process has its own files. "stubs" and "client" belong to load.py."""

    def enable_tls(self):
        self.tls_directory, self.certificates = self.directory / "tls", {}
        self.issuing_ca, self.trusted_cas = ALTERNATING_CAS[0], [ALTERNATING_CAS[0]]
        os.environ.update(HISTORY_TLS_HOST=self.host, HISTORY_TLS_DIRECTORY=str(self.tls_directory))
        for ca in (STUB_CA, *ALTERNATING_CAS):
            self.run_tls_command(ca, "init")
        self.issue_certificate("stubs", STUB_CA)
        self.write_ca_file("stubs", ALTERNATING_CAS)
        del self.certificates["stubs"]
        self.list_tls_flags("client")

    def run_tls_command(self, ca, *arguments):
        subprocess.run([TWINLOG, "tls", *arguments, "--dir", self.tls_directory / ca], check=True, capture_output=True)

    def replace_tls_file(self, name, kind, contents):
        path = self.tls_directory / name / f"{kind}.pem"
        path.parent.mkdir(exist_ok=True)
        path.with_suffix(".new").write_bytes(contents)
        path.with_suffix(".new").rename(path)

    def write_ca_file(self, name, cas):
        self.replace_tls_file(name, "ca", b"".join((self.tls_directory / ca / "ca.pem").read_bytes() for ca in cas))

    def distribute_ca_files(self):
        with self.lock:
            for name in self.certificates:
                self.write_ca_file(name, [STUB_CA, *self.trusted_cas])

    def issue_certificate(self, name, ca):
        """Replaces the certificate and the key of name. Returns the CA and the file name of the former ones, or None."""
        stem, role = f"{name}-{time.time_ns()}", ROLES.get(name.split("-")[0], "operator")
        self.run_tls_command(ca, "issue", "--name", stem, "--role", role, "--host", self.host)
        with self.lock:
            for kind, suffix in self.random.sample([("cert", ""), ("key", "-key")], 2):
                self.replace_tls_file(name, kind, (self.tls_directory / ca / f"{stem}{suffix}.pem").read_bytes())
            former, self.certificates[name] = self.certificates.get(name), (ca, stem)
        return former

    def revoke_certificates(self, certificates):
        for ca, stem in certificates:
            self.run_tls_command(ca, "revoke", "--name", stem)
        self.distribute_ca_files()

    def list_tls_flags(self, name):
        """Issues the first certificate of name. Returns [] without TLS."""
        with self.lock:
            if (paths := list_tls_paths(self.host, name)) and name not in self.certificates:
                self.issue_certificate(name, self.issuing_ca)
                self.distribute_ca_files()
        return [part for kind, path in zip(TLS_FILE_KINDS, paths) for part in (f"--tls-{kind}", path)]

    def change_certificates(self, variant):
        """Follows docs/reference/security.md. "renew" closes no connection, and the others close all of the former certificates."""
        if variant == "replace_ca":
            self.issuing_ca = next(ca for ca in ALTERNATING_CAS if ca != self.issuing_ca)
            self.trusted_cas = list(ALTERNATING_CAS)
            self.distribute_ca_files()
            time.sleep(RELOAD_TIMEOUT_S)
        names = [name for name in list(self.certificates) if variant == "replace_ca" or self.random.random() < 0.6]
        former_certificates = [self.issue_certificate(name, self.issuing_ca) for name in names]
        time.sleep(RELOAD_TIMEOUT_S)
        self.trusted_cas = [self.issuing_ca]
        self.revoke_certificates(former_certificates * (variant == "revoke"))
        self.log_event("certificates", variant=variant, names=names)

    def list_serving_nodes(self, stubs):
        nodes = []
        for node, stub in enumerate(stubs):
            try:
                stub.GetMetadata(log_pb2.GetMetadataRequest(), timeout=1)
                nodes.append(node)
            except grpc.RpcError:
                pass
        return nodes

    def run_certificates(self):
        """Changes certificates beside faults, or without any while calls must be served. A revoked client must lose its access."""
        variant, faults = self.random.choice(["renew", "revoke", "replace_ca"]), self.draw_faults()
        self.issue_certificate("guest", self.issuing_ca)
        self.write_ca_file("guest", ALTERNATING_CAS)
        guest, stubs = (
            self.certificates.pop("guest"),
            [create_stub(address, name="guest") for address in self.endpoints],
        )
        assert self.list_serving_nodes(stubs), "no node serves the guest before its revocation"

        def change_and_serve():
            self.change_certificates(variant)
            if not faults:
                self.expect_service("certificates_" + variant, SERVED_KINDS, delay_s=0, duration_s=REVOCATION_TIMEOUT_S)

        self.revoke_certificates([guest])
        self.run_faults(faults, 10, change_and_serve, max_duration_s=3)
        time.sleep(REVOCATION_TIMEOUT_S * bool(faults))
        if nodes := self.list_serving_nodes(stubs):
            self.log_event("revoked_client_served", nodes=nodes)
