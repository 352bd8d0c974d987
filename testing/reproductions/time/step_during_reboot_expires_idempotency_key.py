# Covered by: step_during_a_reboot_of_both_replicas_deletes_nothing_early
"""A step of both clocks during a reboot of both replicas expires an idempotency key, so a retry pays twice.

Steps, on 2 nodes with 1 group and an idempotency window of 10 minutes:
1. Pay 100, and trim the group.
2. Cut the power of both nodes, step their clocks forward by 1 hour, and start them. --control omits the step.
3. Repeat the payment 20 s later.

Expected: the balance is 100. Duration: about 35 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, log_pb2, report_result

with FaultCluster() as cluster:
    cluster.start_led_by_node_0(init_flags=["--idempotency-window", "600s"])
    stubs, payment = [create_stub(endpoint) for endpoint in cluster.endpoints], create_payment(0, delta=100)
    time.sleep(7)
    end_offset = append_with_retries(stubs, payment).first_offset + 1
    stubs[0].Trim(log_pb2.TrimRequest(group=0, before_offset=end_offset), timeout=5)
    cluster.cut_power("node-0", "node-1")
    for node_id in range(2):
        cluster.set_clock_offset(f"node-{node_id}", 0 if IS_CONTROL else 3600)
        cluster.start_node(node_id)
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after the reboot"
    append_with_retries(stubs, create_payment(0, key=b"bob"))
    time.sleep(20)
    balance = append_with_retries(stubs, payment).balances[0]

report_result("balance 100", f"balance {balance}", balance == 100)
