"""A process cluster with faults on single files, calls with retries, and a client of the CAS protocol."""

import os
import socket
import ssl
import struct
import subprocess
import sys
import time

from support import CHANNEL_OPTIONS, TWINLOG, ProcessCluster, create_stub, get_error_name, grpc, log_pb2, log_pb2_grpc
from witness_support import witness_pb2

IS_CONTROL = "--control" in sys.argv
# The file $FILE_FAULT_FILE holds "OPERATION ERRNO SUFFIX". ERRNO 0 blocks the operation instead of failing it.
FILE_FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int find_fault(const char *operation, int descriptor) {
    char fault_operation[16], suffix[256], link[64], path[4096];
    int error_number;
    FILE *file = fopen(getenv("FILE_FAULT_FILE"), "r");
    if (!file) return -1;
    int field_count = fscanf(file, "%15s %d %255s", fault_operation, &error_number, suffix);
    fclose(file);
    if (field_count != 3 || strcmp(operation, fault_operation)) return -1;
    sprintf(link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path), suffix_length = strlen(suffix);
    return length >= suffix_length && !memcmp(path + length - suffix_length, suffix, suffix_length) ? error_number : -1;
}

static int apply_fault(const char *operation, int descriptor) {
    int error_number;
    while ((error_number = find_fault(operation, descriptor)) == 0) usleep(10000);
    if (error_number > 0) errno = error_number;
    return error_number > 0;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return apply_fault("read", descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    return apply_fault("write", descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
"""


class Cluster(ProcessCluster):
    def __init__(self, node_count=2, settings=()):
        super().__init__(node_count, [part for setting in settings for part in ("--set", setting)])
        self.stubs = [create_stub(address) for address in self.endpoints]
        self.extra_flags = {}  # By process name.

    def __enter__(self):
        super().__enter__()
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-o", self.directory / "file_faults.so", "-"],
            input=FILE_FAULT_SOURCE,
            text=True,
            check=True,
        )
        return self

    def start_process(self, name, command, environment=None):
        environment = environment or {
            "LD_PRELOAD": f"{self.library_path} {self.directory / 'file_faults.so'}",
            "FLUSH_STALL_FILE": str(self.directory / f"{name}.stall"),
            "FILE_FAULT_FILE": str(self.directory / f"{name}.file-fault"),
        }
        super().start_process(name, [*command, *self.extra_flags.get(name, ())], environment)

    def set_file_fault(self, node_id, operation, error_number, suffix):
        (self.directory / f"node-{node_id}.file-fault").write_text(f"{operation} {error_number} {suffix}")

    def clear_file_fault(self, node_id):
        (self.directory / f"node-{node_id}.file-fault").unlink(missing_ok=True)

    def list_files(self, node_id, pattern):
        return sorted((self.directory / f"node-{node_id}").glob(pattern))

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        assert result.returncode == 0, f"twinlog {arguments} exited with status {result.returncode}: {result.stderr}"
        return result.stdout

    def call_with_retries(self, method_name, request, timeout_s=30):
        """Repeats a call on all nodes while it is unavailable or timed out. Raises the last error after timeout_s."""
        deadline = time.monotonic() + timeout_s
        while True:
            for stub in self.stubs:
                try:
                    return getattr(stub, method_name)(request, timeout=5)
                except grpc.RpcError as error:
                    if error.code().name not in ("UNAVAILABLE", "DEADLINE_EXCEEDED") or time.monotonic() > deadline:
                        raise
            time.sleep(0.05)

    def append_records(self, records, group=0):
        return self.call_with_retries(
            "Append", log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), records=records)
        )

    def read_records(self, timeout_s=30):
        """Returns the readable records of group 0 from offset 0, and the error that ended the read, or None."""
        records = []
        try:
            while True:
                reply = self.call_with_retries(
                    "Read", log_pb2.ReadRequest(group=0, from_offset=len(records)), timeout_s
                )
                records += reply.records
                if len(records) >= reply.end_offset:
                    return records, None
        except grpc.RpcError as error:
            return records, f"{get_error_name(error)}: {error.details()}"

    def corrupt_value(self, node_id, pattern, value):
        """Inverts the first byte of value in the one file of node_id that matches pattern and contains value."""
        (path,) = [path for path in self.list_files(node_id, pattern) if value in path.read_bytes()]
        with open(path, "r+b") as file:
            file.seek(path.read_bytes().index(value))
            file.write(bytes([value[0] ^ 0xFF]))


class TlsCluster(Cluster):
    """A cluster whose processes use NAME.pem and NAME-key.pem of pki_directory, and trust the CAs in trust_path."""

    def __enter__(self):
        super().__enter__()
        self.pki_directory, self.trust_path = self.directory / "pki", self.directory / "trusted.pem"
        self.create_pki(self.pki_directory)
        self.trust_path.write_bytes((self.pki_directory / "ca.pem").read_bytes())
        return self

    def create_pki(self, pki_directory):
        names = [
            "operator",
            *(f"witness-{index}" for index in range(3)),
            *(f"node-{index}" for index in range(len(self.endpoints))),
        ]
        subprocess.run([TWINLOG, "tls", "init", "--dir", pki_directory], check=True, capture_output=True)
        for name in names:
            self.issue_certificate(name, name.split("-")[0], pki_directory)

    def issue_certificate(self, name, role, pki_directory=None):
        subprocess.run(
            [TWINLOG, "tls", "issue", "--dir", pki_directory or self.pki_directory, "--name", name, "--role", role],
            check=True,
            capture_output=True,
        )

    def issue_with_openssl(self, name, role, subject, start_delay_s=-60, end_delay_s=86_400 * 100):
        """Issues a certificate for subject that is valid from start_delay_s to end_delay_s after now."""
        (self.pki_directory / "index").write_text("")
        (self.pki_directory / "openssl.cnf").write_text(
            "[ca]\ndefault_ca=issuer\n[issuer]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n"
            "policy=policy\nx509_extensions=extensions\n[policy]\ncommonName=supplied\n"
            f"[extensions]\nsubjectAltName=DNS:{role}.twinlog.internal\nextendedKeyUsage=clientAuth,serverAuth\n"
        )
        start_date, end_date = (
            time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + delay_s))
            for delay_s in (start_delay_s, end_delay_s)
        )
        for arguments in (
            f"req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}-key.pem -subj {subject} -out request",
            f"ca -batch -notext -preserveDN -config openssl.cnf -cert ca.pem -keyfile ca-key.pem -in request "
            f"-out {name}.pem -startdate {start_date} -enddate {end_date}",
        ):
            subprocess.run(["openssl", *arguments.split()], cwd=self.pki_directory, check=True, capture_output=True)

    def get_tls_paths(self, name):
        return self.trust_path, self.pki_directory / f"{name}.pem", self.pki_directory / f"{name}-key.pem"

    def get_tls_flags(self, name):
        return [
            part for pair in zip(("--tls-ca", "--tls-cert", "--tls-key"), self.get_tls_paths(name)) for part in pair
        ]

    def start_process(self, name, command, environment=None):
        super().start_process(name, [*command, *self.get_tls_flags(name)], environment)

    def run_command(self, *arguments, **options):
        return super().run_command(*arguments, *self.get_tls_flags("operator"), **options)

    def create_tls_stub(self, name, node_id=0):
        trusted, certificate, key = (path.read_bytes() for path in self.get_tls_paths(name))
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", "node.twinlog.internal")]
        return log_pb2_grpc.LogStub(
            grpc.secure_channel(
                self.endpoints[node_id], grpc.ssl_channel_credentials(trusted, key, certificate), options
            )
        )

    def create_tls_context(self, name):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.trust_path)
        context.load_cert_chain(*self.get_tls_paths(name)[1:])
        return context


def call_witness(address, tls_context=None, **request_fields):
    """Sends one WitnessRequest to address, and returns the WitnessReply."""
    host, port = address.split(":")
    request = witness_pb2.WitnessRequest(protocol_version=1, id=1, **request_fields).SerializeToString()
    try:
        connection = socket.create_connection((host, int(port)), timeout=10)
        with (
            tls_context.wrap_socket(connection, server_hostname="witness.twinlog.internal")
            if tls_context
            else connection as stream
        ):
            stream.sendall(struct.pack(">I", len(request)) + request)
            reader = stream.makefile("rb")
            return witness_pb2.WitnessReply.FromString(reader.read(struct.unpack(">I", reader.read(4))[0]))
    except (OSError, struct.error) as error:
        return witness_pb2.WitnessReply(unavailable=str(error))
