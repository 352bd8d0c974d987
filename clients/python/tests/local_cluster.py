"""A local cluster with TLS for each test module. $TWINLOG names the server binary."""

import json
import os
import shutil
import subprocess
import tempfile
import time
import unittest
from datetime import UTC, datetime
from pathlib import Path

from twinlog_client._options import ConnectOptions

TEMPORARY_DIRECTORY = tempfile.TemporaryDirectory()
DIRECTORY = Path(TEMPORARY_DIRECTORY.name, "cluster")
ENDPOINTS: list[str] = []
OPTIONS: ConnectOptions = {"timeout": 60}


def run_local_command(*arguments: str) -> None:
    command = [os.environ["TWINLOG"], "local", arguments[0], "--dir", str(DIRECTORY), *arguments[1:]]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def mark_time() -> datetime:
    """Returns a time that every earlier reply precedes, and no later call, also by the leaders' estimates."""
    time.sleep(0.1)
    now = datetime.now(UTC)
    time.sleep(0.1)
    return now


def start_cluster() -> None:
    run_local_command("up", "--nodes", "2", "--groups", "16", "--tls", "--detach")
    unittest.addModuleCleanup(shutil.rmtree, DIRECTORY)
    unittest.addModuleCleanup(run_local_command, "down")
    cluster = json.loads(Path(DIRECTORY, "cluster.json").read_text())
    ENDPOINTS[:] = cluster["endpoints"]
    OPTIONS.update(
        {"tls_ca": cluster["tls"]["ca"], "tls_cert": cluster["tls"]["cert"], "tls_key": cluster["tls"]["key"]}
    )
