# Covered by: replica_that_lacks_writes_lags_while_its_other_node_may_lead
"""A restarted node that cannot reach its leader becomes ready after 30 s, so a rolling restart stops the only current copy.

Steps, on 2 nodes with 1 group and default settings:
1. Stop node 1 with SIGTERM. Node 0 acknowledges a payment alone.
2. Start node 1 while it reaches the witness and clients, but not node 0. --control omits the cut.
3. If /readyz of node 1 answers 200 within 50 s, stop node 0 with SIGTERM, as a StatefulSet does. Send a payment.

Expected: the payment succeeds. Duration: about 55 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import HTTP, report_result, wait_until


def is_ready(node_id):
    try:
        return HTTP.open(f"http://{cluster.get_metrics_address(node_id)}/readyz", timeout=2).status == 200
    except OSError:
        return False


def terminate_node(node_id):
    cluster.processes[f"node-{node_id}"].terminate()
    cluster.processes[f"node-{node_id}"].wait(30)
    cluster.stop_process(f"node-{node_id}")


with FaultCluster() as cluster:
    cluster.start_led_by_node_0()
    terminate_node(1)
    cluster.append_payment(0, 1)
    for node_id in () if IS_CONTROL else (0, 1):
        cluster.set_cuts(node_id, peers=True)
    start_time = time.monotonic()
    cluster.start_node(1)
    has_become_ready = wait_until(lambda: is_ready(1), 50, 0.5)
    readiness = f"node 1 is {'ready' if has_become_ready else 'not ready'} after {time.monotonic() - start_time:.0f} s"
    assert has_become_ready or not IS_CONTROL, readiness
    if has_become_ready:
        terminate_node(0)
    reply = cluster.try_payment(1 if has_become_ready else 0, 1, 10)

report_result(
    "the payment succeeds", f"{readiness}, and the payment {'succeeds' if reply else 'fails for 10 s'}", bool(reply)
)
