# Covered by: wiped_node_stops_no_credit_snapshot_trim_or_backup
"""The rebuild of one node stops the credits of its groups, and the snapshots, trims and backup of all groups.

Steps, on 6 nodes with 9 groups. A transfer rate of 1 MB/s stands for a large disk:
1. Store 70 MiB in each group of node 1. Start transfers between all groups, a busy payer, snapshots, trims and a backup.
2. Node 1 returns with an empty disk. With --replace, `replace-node` replaces it, and with --controller, the controller
   moves its replicas. With --control it returns with its disk.
3. Measure for 60 s, in which no group of node 1 may finish its copy.

Expected: each payee is paid within 2 s, no call gets OUTBOX_FULL, each `scan --all` succeeds, each record can be trimmed
after 20 s, and the backup's lag stays under 10 s. Duration: about 90 s.
"""

import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from ledger_support import create_stubs, create_transfer
from support import (
    IS_CONTROL,
    TWINLOG,
    LocalCluster,
    append_with_retries,
    get_error_name,
    grpc,
    log_pb2,
    report_result,
)

NODE_COUNT, GROUP_COUNT, FAILED_NODE_ID = 6, 9, 1
MEASURED_DURATION_S = 60
LIMITS_S = {"credit": 2, "trim": 20, "backup": 10}
SETTINGS = [
    "storage.transfer_mb_per_s=1",
    # The busy payer reaches this limit within about 10 s unless its credits are paid.
    "shard.max_credits_per_channel=8000",
    f"controller.dead_node_timeout={'3s' if '--controller' in sys.argv else '15m'}",
]

is_stopping, is_measuring = threading.Event(), threading.Event()
max_delays_s, counts = Counter(), Counter()


def record_delay(name, delay_s):
    if is_measuring.is_set():
        max_delays_s[name] = max(max_delays_s[name], delay_s)
        counts[name] += 1


def call_group(method_name, request):
    """Returns the reply, or None after an error. The failed node's port is not among the stubs."""
    try:
        return getattr(random.choice(stubs), method_name)(request, timeout=5)
    except grpc.RpcError as error:
        counts["OUTBOX_FULL"] += get_error_name(error) == "OUTBOX_FULL"
        return None


def pay_and_measure(source_group):
    """Repeats each transfer under its key until its credit is applied."""
    while not is_stopping.wait(0.05):
        payee_group = random.choice([group for group in range(GROUP_COUNT) if group != source_group])
        request = create_transfer(os.urandom(16), source_group, b"account/bank", [(payee_group, b"account/shop", 5)])
        request.credit_wait_ms, start_time = 500, time.monotonic()
        while not is_stopping.is_set():
            reply = call_group("Append", request)
            record_delay("credit", time.monotonic() - start_time)
            if reply and reply.credit_states[0] == log_pb2.CREDIT_STATE_APPLIED:
                break
            time.sleep(0.02)


def pay_salaries(source_group, payee_group):
    while not is_stopping.wait(0.005):
        credits = [(payee_group, b"account/employee-%d" % index, 1) for index in range(8)]
        call_group("Append", create_transfer(os.urandom(16), source_group, b"account/employer", credits))


def take_snapshots():
    while not is_stopping.wait(1):
        was_measuring = is_measuring.is_set()
        summary = cluster.run_command("scan", "--all", "--summary", "--prefix", "account/", check=False)
        counts["snapshot" if summary.split()[-1:] == ["0"] else "failed snapshot"] += was_measuring


def trim_group(group):
    """Trims as far as the cursors allow, and measures the age of the oldest end offset that no trim has reached."""
    end_samples = []
    while not is_stopping.wait(0.5):
        if reply := call_group("ListCursors", log_pb2.ListCursorsRequest(group=group)):
            end_samples.append((time.monotonic(), reply.end_offset))
            # The margin keeps the records that a running snapshot still reads.
            old_ends = [end for sampled_at, end in end_samples if sampled_at < time.monotonic() - 6]
            offset = min([max(old_ends, default=0)] + [cursor.offset for cursor in reply.cursors])
            if call_group("Trim", log_pb2.TrimRequest(group=group, before_offset=offset, generation=1)):
                end_samples = [sample for sample in end_samples if sample[1] > offset]
        record_delay("trim", time.monotonic() - end_samples[0][0] if end_samples else 0)


def follow_backup():
    for line in backup.stdout:
        record_delay("backup", json.loads(line)["lag_s"])


def list_unpaired_groups():
    status = json.loads(cluster.run_command("cluster", "status", "--json", check=False))
    return {group["group"] for group in status["single_copy_groups"]}


def fail_node():
    target = f"node:{FAILED_NODE_ID}"
    if "--replace" in sys.argv:
        cluster.inject_fault("kill", "--target", target)
        address = json.loads(cluster.run_command("local", "start-node", "--rack", "rack-b", "--json"))["address"]
        command = [TWINLOG, "cluster", "replace-node", "--dir", cluster.directory, str(FAILED_NODE_ID), address]
        processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    elif "--controller" in sys.argv:
        cluster.inject_fault("kill", "--target", target)
    else:
        cluster.inject_fault("kill" if IS_CONTROL else "wipe", "--target", target, "--duration-s", 1)


with LocalCluster(NODE_COUNT, GROUP_COUNT, SETTINGS) as cluster, ThreadPoolExecutor(2 * GROUP_COUNT + 3) as executor:
    stubs = [stub for node_id, stub in enumerate(create_stubs(cluster)) if node_id != FAILED_NODE_ID]
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=10).groups
    rebuilt_groups = [
        group
        for group, placement in enumerate(placements)
        if FAILED_NODE_ID in (placement.primary_node_id, placement.secondary_node_id)
    ]
    for group in rebuilt_groups:
        for index in range(70):
            records = [{"key": b"filler/%d" % index, "value": os.urandom(1 << 20)}]
            append_with_retries(stubs, log_pb2.AppendRequest(group=group, records=records), attempt_timeout_s=10)
    command = [TWINLOG, "backup", "run", "--dir", cluster.directory, "--to", cluster.directory / "backup"]
    backup = subprocess.Popen([*command, "--interval", "2s", "--json"], stdout=subprocess.PIPE, text=True)
    processes = [backup]
    try:
        while not json.loads(backup.stdout.readline())["complete_until_ms"]:
            pass
        paired_group = min(set(range(GROUP_COUNT)) - set(rebuilt_groups))
        futures = [
            executor.submit(task, group) for task in (pay_and_measure, trim_group) for group in range(GROUP_COUNT)
        ]
        futures += [executor.submit(task) for task in (take_snapshots, follow_backup)]
        futures.append(executor.submit(pay_salaries, rebuilt_groups[0], paired_group))
        time.sleep(10)
        is_measuring.set()
        fail_node()
        time.sleep(MEASURED_DURATION_S)
        unpaired_groups = list_unpaired_groups()
    finally:
        is_measuring.clear()
        is_stopping.set()
        for process in processes:
            process.kill()
    for future in futures:
        future.result()

assert IS_CONTROL or unpaired_groups >= set(rebuilt_groups), f"only {unpaired_groups} of {rebuilt_groups} are unpaired"
assert all(counts[name] > 0 for name in LIMITS_S), f"a delay has no sample: {counts}"
report_result(
    f"delays below {LIMITS_S} s, no OUTBOX_FULL and no failed snapshot",
    f"delays of up to { {name: round(max_delays_s[name], 2) for name in LIMITS_S} } s, counts {dict(counts)}",
    all(max_delays_s[name] < limit_s for name, limit_s in LIMITS_S.items())
    and counts["OUTBOX_FULL"] == counts["failed snapshot"] == 0,
)
