# Covered by: etcd_without_fsync_fails_the_durability_check
"""`cluster init` accepts an etcd with --unsafe-no-fsync, which can lose confirmed fences, although its HTTP port shows the flag.

Steps:
1. Start etcd with --unsafe-no-fsync, and confirm that /debug/vars on its client port names the flag. --control omits the flag.
   With --hidden-metrics, etcd serves HTTP only on a port that it does not advertise.
2. Start 2 nodes, and run `cluster init`.

Expected: the command fails and names the flag. Duration: about 10 s. Needs etcd.
"""

import json
import sys

from support import HTTP, InitError, ProcessCluster, report_result, wait_until

FLAGS = [] if "--control" in sys.argv else ["--unsafe-no-fsync"]
HAS_HIDDEN_METRICS = "--hidden-metrics" in sys.argv
HTTP_PORT = ProcessCluster.ETCD_PORT + 9 * HAS_HIDDEN_METRICS


def fetch_command_line():
    try:
        return json.load(HTTP.open(f"http://{cluster.host}:{HTTP_PORT}/debug/vars", timeout=2))["cmdline"]
    except OSError:
        return None


with ProcessCluster(2) as cluster:
    http_flags = ["--listen-client-http-urls", f"http://{cluster.host}:{HTTP_PORT}"] * HAS_HIDDEN_METRICS
    cluster.start_etcd(*FLAGS, *http_flags)
    assert (command_line := wait_until(fetch_command_line, 20)), "etcd does not serve /debug/vars after 20 s"
    is_visible = "--unsafe-no-fsync" in command_line
    assert is_visible == bool(FLAGS), f"/debug/vars shows {command_line}"
    try:
        cluster.start_cluster(1, has_cas_service=False)
        is_refused = False
    except InitError as error:
        assert "fsync" in str(error), error
        is_refused = True

report_result(
    "`cluster init` refuses exactly an etcd with the flag",
    f"etcd shows the flag: {is_visible}, `cluster init` refuses it: {is_refused}",
    is_refused == is_visible,
)
