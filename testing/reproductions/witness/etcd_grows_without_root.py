# Expected failure: the bug is open.
"""Nothing compacts the history of an etcd whose user lacks the role root, so it grows until its quota stops all failovers.

Start 2 idle nodes on an etcd with authentication and without --auto-compaction-retention. --control grants the role.

Expected: revision 2 is compacted within 240 s. Duration: about 4 minutes.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result, wait_until
from witness_support import create_etcd_users, create_password_flags, run_etcdctl, wait_for_etcd


def is_history_compacted():
    flags = ["--user", "root:root-password", "get", "key", "--rev", 2]
    return "compacted" in run_etcdctl(address, *flags, check=False).stderr


with FaultCluster() as cluster:
    cluster.start_etcd()
    address = f"{cluster.host}:{cluster.ETCD_PORT}"
    wait_for_etcd(address)
    create_etcd_users(address)
    for command in ["user grant-role twinlog root"] * IS_CONTROL + ["auth enable"]:
        run_etcdctl(address, *command.split())
    cluster.store_flags += create_password_flags(cluster)
    cluster.start_led_by_node_0(has_cas_service=False)
    is_compacted = bool(wait_until(is_history_compacted, 240, 5))

report_result("revision 2 is compacted", f"is_compacted={is_compacted}", is_compacted)
