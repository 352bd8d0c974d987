"""Certificate authorities that only `openssl` has written, and a cluster that trusts one."""

import http.client
import socket
import ssl
import subprocess

from support import ProcessCluster


def run_openssl(directory, command):
    return subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True, text=True)


class OpensslAuthority:
    """A CA with the files ca.pem and ca-key.pem in directory, which only `openssl` has written."""

    KEY_FLAGS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"

    def __init__(self, directory, subject):
        self.directory = directory
        directory.mkdir()
        (directory / "index.txt").touch()
        (directory / "crlnumber").write_text("01\n")
        run_openssl(
            directory,
            f"req -x509 {self.KEY_FLAGS} -keyout ca-key.pem -out ca.pem -days 100 -subj {subject} "
            "-addext keyUsage=critical,keyCertSign,cRLSign",
        )

    def issue_certificate(self, name, role, extensions=""):
        (self.directory / "extensions.cnf").write_text(
            f"subjectAltName=DNS:{role}.twinlog.internal\nextendedKeyUsage=serverAuth,clientAuth\n"
            f"authorityKeyIdentifier=keyid\n{extensions}\n"
        )
        run_openssl(self.directory, f"req {self.KEY_FLAGS} -keyout {name}-key.pem -out {name}.csr -subj /CN={name}")
        run_openssl(
            self.directory,
            f"x509 -req -in {name}.csr -CA ca.pem -CAkey ca-key.pem -days 30 -extfile extensions.cnf -out {name}.pem",
        )

    def create_revocation_list(self, name, extensions=""):
        """Revokes the certificate name, and returns the CRL in PEM."""
        (self.directory / "ca.cnf").write_text(
            "[ca]\ndefault_ca=settings\n[settings]\ndatabase=index.txt\ncrlnumber=crlnumber\ncertificate=ca.pem\n"
            "private_key=ca-key.pem\ndefault_md=sha256\ndefault_crl_days=30\ncrl_extensions=crl_extensions\n"
            f"[crl_extensions]\nauthorityKeyIdentifier=keyid\n{extensions}\n"
        )
        run_openssl(self.directory, f"ca -config ca.cnf -revoke {name}.pem")
        return run_openssl(self.directory, "ca -config ca.cnf -gencrl").stdout

    def get_identity_flags(self, name):
        return ["--tls-cert", self.directory / f"{name}.pem", "--tls-key", self.directory / f"{name}-key.pem"]


class OpensslCluster(ProcessCluster):
    """Two nodes and the CAS service, with certificates of an OpensslAuthority and one shared CA file."""

    def start_tls_cluster(self, subject):
        self.authority, self.ca_path = OpensslAuthority(self.directory / "pki", subject), self.directory / "trusted.pem"
        self.replace_ca_file((self.authority.directory / "ca.pem").read_text())
        (self.directory / "client-ca.pem").write_text(self.ca_path.read_text())
        for role in ("node", "witness", "operator"):
            self.authority.issue_certificate(role, role)
        self.start_cluster(group_count=1)

    def replace_ca_file(self, text):
        self.ca_path.with_suffix(".new").write_text(text)
        self.ca_path.with_suffix(".new").rename(self.ca_path)

    def start_process(self, name, command, environment=None):
        flags = ["--tls-ca", self.ca_path, *self.authority.get_identity_flags(name.split("-")[0])]
        super().start_process(name, [*command, *flags], environment)

    def run_command(self, *arguments, identity_flags=None):
        """The command trusts the first CA, and has no CRL."""
        identity_flags = identity_flags or self.authority.get_identity_flags("operator")
        return super().run_command(*arguments, "--tls-ca", self.directory / "client-ca.pem", *identity_flags)

    def append_payment(self, authority, name):
        """Returns the CompletedProcess of an append with the certificate name."""
        flags = authority.get_identity_flags(name)
        return self.run_command("append", "--group", 0, "--key", "alice", "--add", 1, identity_flags=flags)

    def count_revoked_certificates(self, node_id):
        """Returns the metric twinlog_revoked_certificates of node_id."""
        context = ssl.create_default_context(cafile=self.directory / "client-ca.pem")
        context.verify_flags = ssl.VERIFY_DEFAULT
        context.load_cert_chain(*self.authority.get_identity_flags("operator")[1::2])
        connection = http.client.HTTPConnection(self.host)
        stream = socket.create_connection((self.host, self.METRICS_PORT + node_id), timeout=10)
        connection.sock = context.wrap_socket(stream, server_hostname="node.twinlog.internal")
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith("twinlog_revoked_certificates"))


class ChainedAuthority:
    """A CA in directory with the common name subject. It is self-signed unless it has a parent."""

    def __init__(self, directory, subject, parent=None):
        self.directory = directory
        directory.mkdir(parents=True)
        self.certificate_path = directory / "ca.pem"
        (directory / "index.txt").touch()
        (directory / "crlnumber").write_text("01\n")
        (directory / "openssl.cnf").write_text(
            "[ca]\ndefault_ca=authority\n[authority]\ndatabase=index.txt\ncrlnumber=crlnumber\ncertificate=ca.pem\n"
            "private_key=ca-key.pem\ndefault_md=sha256\ndefault_crl_days=30\ncrl_extensions=crl\n"
            "[crl]\nauthorityKeyIdentifier=keyid\n"
        )
        extensions = ["basicConstraints=critical,CA:TRUE", "keyUsage=critical,keyCertSign,cRLSign"]
        self.create_certificate("ca", f"/CN={subject}", extensions, parent)

    def run_openssl(self, *arguments):
        command = ["openssl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, check=True, capture_output=True, text=True).stdout

    def create_certificate(self, name, subject, extensions, issuer):
        flags = ["-CA", issuer.certificate_path, "-CAkey", issuer.directory / "ca-key.pem"] if issuer else []
        self.run_openssl(
            *"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 60 -config openssl.cnf".split(),
            *["-subj", subject, "-keyout", f"{name}-key.pem", "-out", f"{name}.pem", *flags],
            *(part for extension in extensions for part in ("-addext", extension)),
        )
        return self.directory / f"{name}.pem", self.directory / f"{name}-key.pem"

    def issue_certificate(self, name, role, subject=None):
        """Returns the paths of the certificate and its key."""
        extensions = [f"subjectAltName=DNS:{role}.twinlog.internal", "extendedKeyUsage=clientAuth,serverAuth"]
        return self.create_certificate(name, subject or f"/CN={name}", extensions, self)

    def create_crl(self, *revoked_certificate_paths):
        for path in revoked_certificate_paths:
            self.run_openssl("ca", "-config", "openssl.cnf", "-revoke", path)
        return self.run_openssl("ca", "-config", "openssl.cnf", "-gencrl")


def replace_file(path, text):
    temporary_path = path.with_name(path.name + ".new")
    temporary_path.write_text(text)
    temporary_path.rename(path)
