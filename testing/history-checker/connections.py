"""Channels to the nodes. They use TLS for the host that $HISTORY_TLS_HOST names, with the files in $HISTORY_TLS_DIRECTORY."""

import os
import ssl
import urllib.request
from pathlib import Path

from support import CHANNEL_OPTIONS, fetch_metrics, grpc, log_pb2_grpc

TLS_FILE_KINDS = ("ca", "cert", "key")


def list_tls_paths(address, name):
    """Returns the CA file, the certificate and the key with which name connects to address, or [] without TLS."""
    if address.split(":")[0] != os.environ.get("HISTORY_TLS_HOST"):
        return []
    return [Path(os.environ["HISTORY_TLS_DIRECTORY"]) / name / f"{kind}.pem" for kind in TLS_FILE_KINDS]


def create_channel(address, library=grpc, name="stubs"):
    """library is grpc or grpc.aio."""
    if not (paths := list_tls_paths(address, name)):
        return library.insecure_channel(address, CHANNEL_OPTIONS)
    ca, certificate, key = (path.read_bytes() for path in paths)
    return library.secure_channel(address, grpc.ssl_channel_credentials(ca, key, certificate), CHANNEL_OPTIONS)


def create_stub(address, library=grpc, name="stubs"):
    return log_pb2_grpc.LogStub(create_channel(address, library, name))


def read_metrics(address):
    if not (paths := list_tls_paths(address, "stubs")):
        return fetch_metrics(address)
    context = ssl.create_default_context(cafile=paths[0])
    context.load_cert_chain(*paths[1:])
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    return fetch_metrics(address, "https", urllib.request.build_opener(*handlers))
