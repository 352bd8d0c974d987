# Covered by: seals_continue_after_deliveries_have_taken_their_space
"""Credits take a full group's space down to where its seals fail, which stops the backup and the snapshots of all groups.

Steps, on 4 nodes with 4 groups and min_free_disk_mb = 32. Nodes 0 and 1 have a tmpfs of 120 MiB each:
1. Run a backup with an interval of 100 ms. Append to the group of nodes 0 and 1 until it answers DISK_FULL.
2. Send up to 37 MB of credits to it from the group of nodes 2 and 3. --control leaves that out.
3. Make payments in the group of nodes 2 and 3 for 30 s.

Expected: `scan --all` succeeds, and the backup can restore a time within the last 8 s.
Duration: about 60 s. Needs root or user namespaces.
"""

import os
import re
import time
from datetime import datetime

from rollback_support import IS_CONTROL, enter_mount_namespace
from storage_support import StorageCluster
from support import TWINLOG, create_payment, get_error_name, grpc, log_pb2, report_result, wait_until

TRANSFER_COUNT, CREDIT_COUNT, HEADER_BYTES, PAYMENT_DURATION_S, MAX_LAG_S = 1200, 8, 3900, 30, 8


def send_transfer():
    credit = {"group": full_group, "key": b"bob", "amount": 1}
    credit["headers"] = [{"key": "memo", "value": os.urandom(HEADER_BYTES)}]
    transfer = {"payer": {"key": b"alice", "minimum": -(2**63)}, "credits": [credit] * CREDIT_COUNT}
    request = log_pb2.AppendRequest(group=other_group, idempotency_key=os.urandom(16), transfer=transfer)
    try:
        cluster.call_with_retries("Append", request)
    except grpc.RpcError as error:
        assert get_error_name(error) == "OUTBOX_FULL", error
        time.sleep(0.02)


enter_mount_namespace()
with StorageCluster(4, ["storage.checkpoint_mb=4", "storage.min_free_disk_mb=32"]) as cluster:
    for node_id in range(2):
        cluster.mount_tmpfs(node_id, 120)
    cluster.start_cluster(4)
    placements = cluster.call_with_retries("GetMetadata", log_pb2.GetMetadataRequest()).groups
    pairs = [{placement.primary_node_id, placement.secondary_node_id} for placement in placements]
    full_group, other_group, url = pairs.index({0, 1}), pairs.index({2, 3}), cluster.directory / "backup"
    command = [TWINLOG, "backup", "run", "--to", url, "--interval", "100ms"]
    cluster.start_process("backup", command, {"TWINLOG_ENDPOINTS": ",".join(cluster.endpoints)})
    while wait_until(lambda: cluster.try_append(full_group, [{"value": os.urandom(100_000)}]), 3):
        pass
    for _ in range(0 if IS_CONTROL else TRANSFER_COUNT):
        send_transfer()
    deadline = time.monotonic() + PAYMENT_DURATION_S
    while time.monotonic() < deadline:
        cluster.call_with_retries("Append", create_payment(other_group))
        time.sleep(0.05)
    end_time, scan = time.time(), cluster.run_command("scan", "--all", "--timeout", "5s")
    summary = cluster.run_command("backup", "verify", "--from", url).stdout
    lag_s = end_time - datetime.fromisoformat(re.findall(r"\S+T\S+Z", summary)[-1]).timestamp()
    print(cluster.run_command("cluster", "status").stdout, scan.stderr)

report_result(
    f"`scan --all` succeeds, and the backup's last snapshot is at most {MAX_LAG_S} s old",
    f"`scan --all` exits with {scan.returncode}, and the backup's last snapshot is {max(lag_s, 0):.0f} s old",
    scan.returncode == 0 and lag_s <= MAX_LAG_S,
)
