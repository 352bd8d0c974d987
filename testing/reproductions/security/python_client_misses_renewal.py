"""A Python client with relative TLS paths never loads its renewed certificate after the process has changed directory.

Steps:
1. A client connects with relative paths. The process changes its directory. --control omits that.
2. Rotate the client's certificate as docs/reference/security.md says: add a second CA, replace the files, remove the first CA.
3. Append.

Expected: the append succeeds. Duration: about 25 s.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from network_support import NetworkCluster
from support import report_result
from twinlog_client import Client, NewRecord, TwinlogError

with NetworkCluster() as cluster:
    old_directory, project_directory = cluster.pki_directory, Path.cwd()
    os.chdir(old_directory)
    client = Client.connect(cluster.endpoints, tls_ca="ca.pem", tls_cert="client.pem", tls_key="client-key.pem")
    client.append([NewRecord.put("order", "pending")])
    if "--control" not in sys.argv:
        os.chdir(project_directory)
    new_directory = cluster.pki_directory = cluster.directory / "new-pki"
    cluster.issue_certificates()
    new_ca = (new_directory / "ca.pem").read_text()
    (old_directory / "ca.pem").write_text((old_directory / "ca.pem").read_text() + new_ca)
    time.sleep(3)
    shutil.copytree(new_directory, old_directory, ignore=shutil.ignore_patterns("ca.pem"), dirs_exist_ok=True)
    time.sleep(3)
    (old_directory / "ca.pem").write_text(new_ca)
    time.sleep(5)
    assert cluster.wait_until_paired(30), "the cluster is not paired after the rotation"
    try:
        client.append([NewRecord.put("order", "settled")])
        outcome = "success"
    except TwinlogError as error:
        outcome = str(error)
    os.chdir(project_directory)

report_result("success", outcome, outcome == "success")
