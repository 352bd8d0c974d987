# Covered by: trim_frees_a_disk_that_another_program_has_filled_beside_a_large_outbox
"""The reserve file does not grow with the outboxes, so a trim on a full disk needs a manifest that does not fit.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 2 nodes with 4 groups and default settings. Node 0 has a tmpfs of 830 MiB, with 130 MiB for the second copy of the WAL.
1. Append 150 MB to group 0, and kill node 1. Credits now wait for the second copy.
2. Send 28 MB of transfers with headers from groups 0 to 2 to group 3. --control sends them within their own groups.
3. Another program fills the disk of node 0.
4. Trim groups 1 and 2, and 5 s later group 0. Wait 30 s. Then free 20 MiB, and wait 30 s more.

Expected: the trim frees at least 100 MB. Duration: about 90 s.
"""

import os
import time

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import MIB, DiskCluster
from support import log_pb2, report_result, wait_until

TRANSFER_COUNT, CREDIT_COUNT, HEADER_BYTES = 900, 8, 3900


def append_request(cluster, group, **fields):
    request = log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), **fields)
    return cluster.call_with_retries("Append", request, node_ids=[0])


def count_data_bytes(cluster):
    return sum(path.stat().st_size for path in (cluster.directory / "node-0").glob("*.data") if path.exists())


enter_mount_namespace()
with DiskCluster(2) as cluster:
    cluster.mount_tmpfs("node-0", 830)
    cluster.start_cluster(4)
    for _ in range(150):
        end_offset = append_request(cluster, 0, records=[{"value": os.urandom(10**6)}]).first_offset + 1
    cluster.call_with_retries("Trim", log_pb2.TrimRequest(group=0, before_offset=1))  # Starts a checkpoint.
    assert wait_until(lambda: count_data_bytes(cluster) > 149 * 10**6, 30), "node 0 has no checkpoint after 30 s"
    time.sleep(3)
    cluster.stop_process("node-1")
    for index in range(TRANSFER_COUNT):
        credit = {"group": index % 3 if IS_CONTROL else 3, "key": b"bob", "amount": 1}
        credit["headers"] = [{"key": "memo", "value": os.urandom(HEADER_BYTES)}]
        transfer = {"payer": {"key": b"alice", "minimum": -(2**63)}, "credits": [credit] * CREDIT_COUNT}
        append_request(cluster, index % 3, transfer=transfer)

    cluster.fill_disk("node-0", 0)
    time.sleep(2)
    for group in (1, 2, 0):
        time.sleep(5 * (group == 0))
        reply = cluster.call_with_retries("Get", log_pb2.GetRequest(group=group, keys=[b"alice"]), node_ids=[0])
        cluster.call_with_retries(
            "Trim", log_pb2.TrimRequest(group=group, before_offset=reply.end_offset), node_ids=[0]
        )
    if not wait_until(lambda: count_data_bytes(cluster) < 50 * 10**6, 30):
        filler_path = cluster.directory / "node-0" / "other-program" / "filler"
        os.truncate(filler_path, filler_path.stat().st_size - 20 * MIB)
        print("freed 20 MiB of the other program's file")
        wait_until(lambda: count_data_bytes(cluster) < 50 * 10**6, 30)
    data_bytes = count_data_bytes(cluster)
    print(*[line for line in cluster.read_log("node-0").splitlines() if "disk" in line][-3:], sep="\n")

report_result(
    "less than 50 MB of data files after the trim", f"{data_bytes // 10**6} MB of data files", data_bytes < 50 * 10**6
)
