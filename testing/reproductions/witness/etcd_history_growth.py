"""An idle cluster fills an etcd without automatic compaction, which is etcd's default. Failover then stops working.

Steps:
1. Start etcd with its quota reduced from 2 GiB to 256 KiB, which holds about 1,400 revisions. Start 8 nodes with 8 groups.
2. Leave the cluster idle until etcd raises an alarm, for at most 480 s, which is about 1,900 revisions.
3. Kill node 0, and count the unavailable groups 8 s later.

With --control, etcd has its default quota, and the cluster is idle for 20 s.
Expected: no group is unavailable. It also passes if `cluster init` refuses the store with a message about compaction.
Duration: about 6 minutes, or 8 without an alarm.
"""

import json

from support import IS_CONTROL, HTTP, InitError, ProcessCluster, report_result, wait_until

QUOTA_BYTES, IDLE_DURATION_S = (2 << 30, 20) if IS_CONTROL else (256 << 10, 480)
EXPECTED = "no etcd alarm, and 0 groups unavailable after node 0 is killed; or cluster init refuses the store"


def get_etcd_status(cluster):
    return json.load(HTTP.open(f"http://{cluster.host}:{cluster.ETCD_PORT}/v3/maintenance/status", b"{}", timeout=10))


with ProcessCluster(node_count=8) as cluster:
    cluster.start_etcd("--quota-backend-bytes", QUOTA_BYTES)
    try:
        cluster.start_cluster(has_cas_service=False)
    except InitError as error:
        if "compact" not in str(error).lower():
            raise
        report_result(EXPECTED, f"cluster init refuses the store: {error}", is_correct=True)
    first_status = get_etcd_status(cluster)
    alarms = wait_until(lambda: get_etcd_status(cluster).get("errors"), IDLE_DURATION_S, interval_s=2)
    last_status = get_etcd_status(cluster)
    added_bytes = int(last_status["dbSize"]) - int(first_status["dbSize"])
    revision_count = int(last_status["header"]["revision"]) - int(first_status["header"]["revision"])
    if added_bytes > 0 and revision_count > 0:
        max_revision_count = 2**31 * revision_count / added_bytes
        print(
            f"{revision_count} revisions of {added_bytes / revision_count:.0f} bytes: 2 GiB lasts "
            f"{max_revision_count / 200 / 3600:.1f} h at 600 nodes, and {max_revision_count / 2 / 86400:.0f} days at 4 nodes"
        )
    cluster.print_log_lines("(?i)compaction")
    unavailable_count = cluster.probe_failover()

report_result(
    EXPECTED,
    f"etcd alarms {[alarm.split(':')[-1].strip() for alarm in alarms or []]}; "
    f"{unavailable_count} groups unavailable after node 0 is killed",
    unavailable_count == 0,
)
