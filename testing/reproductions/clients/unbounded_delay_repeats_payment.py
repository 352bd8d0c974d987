# Covered by: append_with_an_idempotency_key_is_refused_after_a_pause_beyond_any_timeout
"""A paused node forwards a payment long after its timeout and after its key has expired, so the payment applies twice.

Steps, on 4 nodes with 1 group and an idempotency window of 5 s, which scales the case down:
1. A client has a `Batch` stream to a node without a replica. Pause that node.
2. The client sends a payment there with a timeout of 1 s. --control omits this attempt.
3. It repeats the payment at the leader, which applies it. Trim the group, and resume the node after 20 s.

Expected: the balance is 100. Duration: about 30 s.
"""

import queue
import sys
import time

from support import LocalCluster, append_with_retries, create_payment, create_stub, log_pb2, report_result

with LocalCluster(node_count=4) as cluster:
    cluster.wait_until_paired()
    cluster.run_command("cluster", "retention", "--idempotency-window", "5s", "--yes")
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    placement = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups[0]
    leader_stub = stubs[placement.primary_node_id]
    relay_id = min(set(range(4)) - {placement.primary_node_id, placement.secondary_node_id})
    requests = queue.Queue()
    replies = stubs[relay_id].Batch(iter(requests.get, None))

    def send_call(call_id, request):
        requests.put(log_pb2.BatchRequest(calls=[log_pb2.Call(id=call_id, timeout_ms=1000, append=request)]))

    send_call(1, create_payment(0, key=b"bob"))
    assert next(replies).replies[0].append.balances == [1], "the first call has failed"
    cluster.inject_fault("pause", "--target", f"node:{relay_id}")
    payment = create_payment(0, b"order-1", delta=100)
    if "--control" not in sys.argv:
        send_call(2, payment)
    time.sleep(1)
    requests.put(None)
    reply = append_with_retries([leader_stub], payment)
    leader_stub.Trim(log_pb2.TrimRequest(group=0, before_offset=reply.first_offset + 1), timeout=5)
    time.sleep(20)
    cluster.run_command("local", "heal")
    time.sleep(4)
    balance = int(leader_stub.Get(log_pb2.GetRequest(group=0, keys=[b"alice"]), timeout=5).results[0].record.value)

report_result("balance 100", f"balance {balance}", balance == 100)
