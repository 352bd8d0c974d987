# Covered by: etcd_without_fsync_is_refused_from_its_check_until_it_is_corrected
"""Running nodes keep using an etcd that has restarted with --unsafe-no-fsync, so a power loss can undo a confirmed fence.

Steps, on 2 nodes with 1 group:
1. Restart etcd with --unsafe-no-fsync, which --control omits, and wait for 40 s. --no-wait omits the wait.
2. Kill node 1, and send a payment to node 0, which needs a fence.
3. Restart etcd without the flag, and send another.

Expected: the first payment is acknowledged only under --control, and the second always. Duration: up to 90 s. Needs etcd.
"""

import sys
import time

from rollback_support import IS_CONTROL, FaultCluster
from support import report_result

with FaultCluster() as cluster:
    cluster.start_etcd()
    cluster.start_led_by_node_0(has_cas_service=False)
    cluster.stop_process("etcd")
    cluster.start_etcd(*([] if IS_CONTROL else ["--unsafe-no-fsync"]))
    time.sleep(0 if "--no-wait" in sys.argv else 40)
    cluster.stop_process("node-1")
    is_acknowledged = cluster.try_payment(0, 1, 10) is not None
    cluster.run_cluster_command("status", check=False)
    cluster.stop_process("etcd")
    cluster.start_etcd()
    cluster.append_payment(0, 1, timeout_s=60)

report_result(f"is_acknowledged={IS_CONTROL}", f"is_acknowledged={is_acknowledged}", is_acknowledged == IS_CONTROL)
