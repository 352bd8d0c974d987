# Covered by: accepted_loss_lets_scans_omit_only_its_keys
"""After the loss of a block with a hold, every snapshot and trial balance of the cluster fails, and no command ends that.

Steps, with 2 nodes and 2 groups. storage.checkpoint_mb=4 only shortens the first step:
1. Fund Alice in group 0, and reserve a part for 20 s, in a block of its own. With --control, that append pays Bob instead.
2. Give node 1 an empty disk, and flip one bit of that block on node 0. Wait until the groups are paired.
3. Follow docs/reference/operations.md#damaged-data: put each account that fails again.
4. After the hold's deadline, also try to void it and to create it again, trim the log to its end, and run the repair.
   None of them may decide on the lost hold. Then accept the loss, as that section says.
5. Repeat `scan --all`, `hold list` and `credits rejected` for 40 s.

Expected: the commands succeed, as they do once the lost accounts are put again. Duration: about 80 s.
"""

import json
import os
import shutil
import time

from rollback_support import IS_CONTROL, FaultCluster, flip_bit
from support import append_with_retries, create_stub, log_pb2, report_result, wait_until

HOLD_TIMEOUT_S, RECEIPT_PATTERN = 20, b"receipt-17/"
COMMANDS = ("scan --all --summary", "hold list", "credits rejected")


def append_request(**fields):
    return append_with_retries(stubs, log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(16), **fields))


def append_filler():
    for _ in range(20):
        reply = append_request(records=[{"value": bytes(1 << 20)}])
    return reply.first_offset + 1


def find_block():
    contents = {path: path.read_bytes() for path in (cluster.directory / "node-0").glob("*.data")}
    matches = ((path, data.find(RECEIPT_PATTERN)) for path, data in contents.items())
    return next((match for match in matches if match[1] >= 0), None)


def is_checkpointed():
    with cluster.pause_processes("node-0"):
        return find_block() is not None


def run_step(command):
    result = cluster.run_command(*command.split())
    print(f"$ twinlog {command}: {result.returncode}\n{result.stdout[-200:]}{result.stderr[-300:]}", end="")


def list_failing_commands():
    return [command for command in COMMANDS if cluster.run_command(*command.split()).returncode]


with FaultCluster(2, ["--set", "storage.checkpoint_mb=4"]) as cluster:
    cluster.start_cluster(2)
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    deposit = log_pb2.Transfer(
        payer={"key": b"bank", "minimum": -100}, credits=[{"group": 0, "key": b"alice", "amount": 100}]
    )
    append_request(records=[{"value": bytes(10_000)}], transfer=deposit)
    transfer, deadline_s = log_pb2.Transfer(payer={"key": b"alice"}), time.monotonic() + HOLD_TIMEOUT_S
    if IS_CONTROL:
        transfer.credits.add(group=0, key=b"bob", amount=30)
    else:
        transfer.new_hold.CopyFrom(log_pb2.NewHold(id=b"order-17", amount=30, timeout_ms=HOLD_TIMEOUT_S * 1000))
    append_request(records=[{"value": RECEIPT_PATTERN * 1000}], transfer=transfer)
    append_filler()
    assert wait_until(is_checkpointed, 10, 1), "no checkpoint after 10 s"
    time.sleep(1)

    cluster.stop_process("node-1", delete_marker=True)
    shutil.rmtree(cluster.directory / "node-1")
    append_request(records=[{"value": b"on one copy"}])
    flip_bit(*find_block())
    cluster.start_node(1)
    assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"
    assert list_failing_commands(), "no record is lost"

    balances = (
        {b"bank": b"-100", b"alice": b"70", b"bob": b"30"} if IS_CONTROL else {b"bank": b"-100", b"alice": b"100"}
    )
    append_request(records=[{"key": key, "value": value} for key, value in balances.items()])
    time.sleep(max(0, deadline_s + 2 - time.monotonic()))
    if not IS_CONTROL:
        run_step("hold void order-17 --group 0 --idempotency-key void-17")
        run_step("hold create order-17 --from alice --group 0 --amount 30 --expires-in 1s --idempotency-key create-17")
    run_step(f"trim --group 0 --before {append_filler()}")
    run_step("credits repair --all --accept-incomplete")
    if not IS_CONTROL:
        assert list_failing_commands(), "the commands omit the lost hold without an operator's consent"
        for lost in json.loads(cluster.run_command("cluster", "status", "--json").stdout)["lost_records"]:
            run_step(
                f"accept-loss --group {lost['group']} --offsets {lost['offsets']['start']}..{lost['offsets']['end']}"
            )
    wait_until(lambda: not list_failing_commands(), 40, 2)
    run_step("scan --all --summary")
    run_step("scan --all --allow-lost-keys")
    failing_commands = list_failing_commands()
    assert failing_commands or cluster.run_command("scan", "--all", "--summary").stdout.endswith("= 0\n")

report_result("the commands succeed", f"failing commands: {failing_commands}", not failing_commands)
