# Covered by: each_restore_of_a_snapshot_starts_a_new_term
"""A witness that is restored with etcd's own procedure elects no fenced replica.

`etcdutl snapshot restore` with the original name and peer URL gives the same cluster ID, and starts at Raft term 1 again.

Steps:
1. Start 2 nodes with 1 group on a new etcd. Kill node 1, and run `etcdctl snapshot save`.
2. Node 0 fences node 1, and acknowledges a payment. It is killed 5 s later, with its disk intact.
3. Restore the snapshot, start node 1, and send it a payment. --control restores with another --initial-cluster-token.

Expected: node 1 refuses the payment, or its balance includes that of step 2.
Duration: about 30 s. Needs etcd, etcdctl and etcdutl.
"""

import json
import shutil
import subprocess
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster(2) as cluster:

    def run_etcdctl(*arguments):
        command = ["etcdctl", "--endpoints", f"{cluster.host}:{cluster.ETCD_PORT}", *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def read_identity():
        header = json.loads(run_etcdctl("get", "probe", "--write-out", "json"))["header"]
        return f"cluster ID {header['cluster_id']:x}, term {header['raft_term']}"

    snapshot_path, peer_url = cluster.directory / "etcd.snapshot", f"http://{cluster.host}:{cluster.ETCD_PORT + 1}"
    cluster.start_etcd()
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.append_payment(0, 1, min_copies=2)
    # Each node has then attested the current term.
    time.sleep(5)
    original_identity = read_identity()
    with cluster.pause_processes("node-0"):
        cluster.stop_process("node-1")
        run_etcdctl("snapshot", "save", snapshot_path)
    first_reply = cluster.append_payment(0, 100)
    time.sleep(5)
    cluster.stop_process("node-0")
    cluster.stop_process("etcd")
    shutil.rmtree(cluster.directory / "etcd")
    flags = ["--data-dir", cluster.directory / "etcd", "--initial-cluster", f"default={peer_url}"]
    flags += [
        "--initial-advertise-peer-urls",
        peer_url,
        *(["--initial-cluster-token", "restored"] if IS_CONTROL else []),
    ]
    subprocess.run(["etcdutl", "snapshot", "restore", snapshot_path, *flags], check=True, capture_output=True)
    cluster.start_etcd()
    cluster.start_node(1)
    reply = cluster.try_payment(1, 10, 15)
    identities = f"etcd had {original_identity}, and has {read_identity()}"

outcome = (
    f"balance {reply.balances[0]} at offset {reply.first_offset}, after balance 101 at offset {first_reply.first_offset}"
    if reply
    else "an error"
)
report_result("an error, or balance 111", f"{outcome}; {identities}", not reply or reply.balances[0] == 111)
