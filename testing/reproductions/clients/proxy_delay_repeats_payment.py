# Expected failure: see journal/bugs/clients/unbounded-delay-repeats-payment.md.
"""A proxy delivers an attempt of a payment after its idempotency key has expired, so the payment applies twice.

Steps, on 2 nodes with 1 group and an idempotency window of 5 s, which scales the case down:
1. Block a TCP proxy before a node, and send a payment through it. Its connection stays open.
2. Repeat the payment directly, which applies it. Trim the group.
3. Unblock the proxy after 20 s. --control does so at once.

Expected: the balance is 100. Duration: about 30 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import append_with_retries, create_payment, create_stub, log_pb2, report_result
from witness_support import PROXY_PORT, TcpProxy

with FaultCluster() as cluster:
    cluster.start_led_by_node_0(init_flags=["--idempotency-window", "5s"])
    proxy = TcpProxy((cluster.host, PROXY_PORT), (cluster.host, cluster.CLIENT_PORT))
    stub, proxied_stub = create_stub(cluster.endpoints[0]), create_stub(f"{cluster.host}:{PROXY_PORT}")
    payment = create_payment(0, delta=100)
    append_with_retries([proxied_stub], create_payment(0, key=b"bob"))
    proxy.is_blocked = True
    first_attempt = proxied_stub.Append.future(payment)
    end_offset = append_with_retries([stub], payment).first_offset + 1
    stub.Trim(log_pb2.TrimRequest(group=0, before_offset=end_offset), timeout=5)
    time.sleep(0 if IS_CONTROL else 20)
    proxy.is_blocked = False
    print("the first attempt ends with the error", first_attempt.exception(timeout=20))
    state = cluster.read_balance(0)
    assert not isinstance(state, str), f"the group is not readable: {state}"

report_result("balance 100", f"balance {state[1]}", state[1] == 100)
