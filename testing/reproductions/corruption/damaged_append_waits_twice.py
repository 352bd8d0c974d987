"""An append whose idempotency key lies in a damaged block waits twice for the repair, and so fails with UNAVAILABLE.

Steps: make node 0 a solo leader, corrupt the block of one append, and repeat that append with a timeout of 3.5 s.
--control gets the key of that block instead. Release 0.3.0 answers both calls with DATA_DAMAGED after 2 s.
"""

import time

from file_fault_support import IS_CONTROL, Cluster
from support import get_error_name, grpc, log_pb2, report_result


def create_request(number):
    records = [{"key": b"key-%d" % number, "value": b"<value-%04d>" % number + b"x" * 9000}]
    return log_pb2.AppendRequest(group=0, idempotency_key=b"append-%d" % number, records=records)


with Cluster(2, ["storage.checkpoint_mb=1"]) as cluster:
    cluster.start_cluster(1)
    for number in range(300):
        cluster.call_with_retries("Append", create_request(number))
    time.sleep(2)
    cluster.stop_process("node-1")
    cluster.append_records([{"value": b"fence"}])
    cluster.stop_process("node-0")
    cluster.corrupt_value(0, "*.data", b"<value-0010>")
    cluster.start_node(0)
    cluster.append_records([{"value": b"resume"}])
    start_time, error_name = time.monotonic(), None
    try:
        if IS_CONTROL:
            cluster.stubs[0].Get(log_pb2.GetRequest(group=0, keys=[b"key-10"]), timeout=3.5)
        else:
            cluster.stubs[0].Append(create_request(10), timeout=3.5)
    except grpc.RpcError as error:
        error_name = get_error_name(error)
        print(error.details())
    got = f"{error_name} after {time.monotonic() - start_time:.1f} s"
report_result("DATA_DAMAGED after 2 s", got, error_name == "DATA_DAMAGED")
