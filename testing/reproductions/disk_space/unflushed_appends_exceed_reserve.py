# Expected failure: see journal/bugs/disk_space/unflushed-appends-exceed-reserve.md.
"""If another program fills the disk while appends wait for a flush, reads and trims stop until the node is restarted.

Steps, on 2 nodes with one group. Node 0 is on a tmpfs, which needs root or user namespaces:
1. Append 4 MB, and kill node 1.
2. Stall the flushes of node 0 for 3 s. Send a payment, and then 12 appends of 2 MB, or one with --control.
   Another program takes all free space.
3. End the stall. Get a key, and trim the first 2 MB.

Expected: with a full disk, reads and trims continue. Duration: about 50 s.
"""

import os
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import DiskCluster
from support import create_payment, get_error_name, grpc, log_pb2, report_result

APPEND_COUNT = 1 if IS_CONTROL else 12


def create_append():
    records = [{"value": os.urandom(1_000_000)} for _ in range(2)]
    return log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), records=records)


def get_call_result(cluster, method_name, request):
    try:
        cluster.call_with_retries(method_name, request, 15, node_ids=[0])
        return "OK"
    except grpc.RpcError as error:
        return get_error_name(error)


enter_mount_namespace()
with DiskCluster(2, ["storage.min_free_disk_mb=32"]) as cluster:
    cluster.mount_tmpfs("node-0", 400)
    cluster.start_led_by_node_0()
    for _ in range(2):
        last_offset = cluster.call_with_retries("Append", create_append()).first_offset
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    time.sleep(3)

    requests = [create_append() for _ in range(APPEND_COUNT)]
    cluster.set_flush_stall("node-0", True)
    futures = [cluster.stubs[0].Append.future(create_payment(0), timeout=30)]
    time.sleep(0.5)
    futures += [cluster.stubs[0].Append.future(request, timeout=30) for request in requests]
    time.sleep(2.5)
    cluster.fill_disk("node-0", 0)
    cluster.set_flush_stall("node-0", False)
    time.sleep(3)
    results = [
        get_call_result(cluster, "Get", log_pb2.GetRequest(group=0, keys=[b"alice"])),
        get_call_result(cluster, "Trim", log_pb2.TrimRequest(group=0, before_offset=last_offset)),
    ]

report_result("Get and Trim return OK", f"Get and Trim return {results}", results == ["OK", "OK"])
