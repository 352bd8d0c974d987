# Covered by: hold_lasts_for_its_timeout_while_the_clocks_of_both_racks_step
"""When the wall clocks of both racks are corrected forward, an open hold expires early, and its capture fails.

Steps, on 2 nodes with 1 group and default settings:
1. Both clocks are 1 hour behind. Open a hold with a timeout of 10 minutes.
2. Correct both clocks, unless --control is set. Capture the hold 8 s later.

Expected: the capture succeeds. Duration: about 12 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, get_error_name, grpc, log_pb2, report_result

with FaultCluster() as cluster:
    for name in ("node-0", "node-1"):
        (cluster.directory / f"{name}.clock").write_bytes(bytes(8))
        cluster.set_clock_offset(name, -3600)
    cluster.start_led_by_node_0()
    stubs = [create_stub(address) for address in cluster.endpoints]
    append_with_retries(stubs, create_payment(0, delta=100))
    transfer = {"payer": {"key": b"alice"}, "new_hold": {"id": b"order-1", "amount": 60, "timeout_ms": 600_000}}
    append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=b"reserve", transfer=transfer))
    for name in () if IS_CONTROL else ("node-0", "node-1"):
        cluster.set_clock_offset(name, 0)
    time.sleep(8)
    transfer = {"hold_id": b"order-1", "credits": [{"group": 0, "key": b"shop", "amount": 60}]}
    try:
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=b"capture", transfer=transfer))
        outcome = "succeeds"
    except grpc.RpcError as error:
        outcome = f"fails with {get_error_name(error)}"

report_result("the capture succeeds", f"8 s into a timeout of 600 s, the capture {outcome}", outcome == "succeeds")
