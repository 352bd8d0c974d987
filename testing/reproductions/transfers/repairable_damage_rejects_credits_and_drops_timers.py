# Covered by: credits_wait_for_a_peer_that_has_the_lost_balances
"""While its intact peer is down, a leader with a corrupt block rejects valid credits, and deletes the timer of an open hold.

Steps, with 4 nodes and 2 groups. storage.checkpoint_mb=4 only shortens the first step:
1. In group 0, on nodes 0 and 1, log two appends. Each opens 500 accounts and a hold, and has a block of its own.
2. Stop node 1. Flip one bit in the first block on node 0, restart that node, and read the block, as the scrub would.
3. Each second, pay two further accounts of group 0 from group 1.
4. Start node 1 after 330 s, which is 10 s after the deadline of the holds. With --control, start it after 35 s.
5. Wait until group 0 is paired and has all its records again.

Expected: no credit is rejected, and both holds expire, because "nothing is lost if the peer returns later".
Duration: about 6 minutes, because a node keeps a corrupt block for 5 minutes while no source answers.
"""

import os
import time

from rollback_support import IS_CONTROL, FaultCluster, flip_bit
from support import append_with_retries, create_stub, grpc, log_pb2, report_result, wait_until

PEER_DELAY_S = 35 if IS_CONTROL else 330
HOLD_TIMEOUT_S = PEER_DELAY_S - 10
ACCOUNT_COUNT, HOLD_IDS = 500, [b"order-0", b"order-1"]
BANK = log_pb2.Payer(key=b"bank", minimum=-(2**63))


def append_request(group, **fields):
    return append_with_retries(stubs, log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), **fields))


def create_key(block_index, account_index):
    return b"account/%d/%03d" % (block_index, account_index)


def find_block(node_id, block_index):
    """Returns the data file and a position of the block, once it is in a segment."""
    pattern = b"receipt-%d/" % block_index
    contents = {path: path.read_bytes() for path in (cluster.directory / f"node-{node_id}").glob("*.data")}
    return next(((path, data.index(pattern)) for path, data in contents.items() if pattern in data), None)


def is_checkpointed(node_id):
    with cluster.pause_processes(f"node-{node_id}"):
        return find_block(node_id, 1) is not None


def is_log_readable(timeout_s):
    try:
        page = stubs[0].Read(log_pb2.ReadRequest(group=0, max_records=2 * ACCOUNT_COUNT + 10), timeout=timeout_s)
        return len(page.records) >= 2 * ACCOUNT_COUNT
    except grpc.RpcError:
        return False


def pay_accounts_until(is_done):
    while not is_done():
        assert len(paid_keys) < 2 * ACCOUNT_COUNT, "group 0 is not repaired after a payment to each account"
        keys = [create_key(block_index, len(paid_keys) // 2) for block_index in range(2)]
        credits = [log_pb2.Credit(group=0, key=key, amount=1) for key in keys]
        append_request(1, transfer=log_pb2.Transfer(payer=BANK, credits=credits))
        paid_keys.extend(keys)
        time.sleep(1)


with FaultCluster(4, ["--set", "storage.checkpoint_mb=4"]) as cluster:
    cluster.start_cluster(2)
    stubs, paid_keys = [create_stub(endpoint) for endpoint in cluster.endpoints], []
    for group, node_id in ((0, 0), (0, 1), (1, 2), (1, 3)):
        cluster.run_cluster_command("move-group", group, "--to", node_id)
    deadline_s = time.monotonic() + HOLD_TIMEOUT_S
    for block_index, hold_id in enumerate(HOLD_IDS):
        records = [{"key": create_key(block_index, index), "value": b"0"} for index in range(ACCOUNT_COUNT)]
        records.append({"value": b"receipt-%d/" % block_index * 1000})
        hold = log_pb2.NewHold(id=hold_id, amount=30, timeout_ms=HOLD_TIMEOUT_S * 1000 - block_index)
        append_request(0, records=records, transfer=log_pb2.Transfer(payer=BANK, new_hold=hold))
    append_request(0, transfer=log_pb2.Transfer(payer=BANK, credits=[log_pb2.Credit(group=0, key=b"other", amount=1)]))
    for _ in range(20):
        append_request(0, records=[{"value": bytes(1 << 20)}])
    assert wait_until(lambda: is_checkpointed(0) and is_checkpointed(1), 15, 1), "no checkpoint after 15 s"
    time.sleep(1)
    cluster.stop_process("node-1")
    append_request(0, records=[{"value": b"on one copy"}])
    cluster.stop_process("node-0")
    flip_bit(*find_block(0, 0))
    cluster.start_node(0)
    cluster.wait_until_leading(0)
    start_s = time.monotonic()
    assert not is_log_readable(0.5), "the corrupt block is readable"
    pay_accounts_until(lambda: time.monotonic() > start_s + PEER_DELAY_S)
    cluster.start_node(1)
    pay_accounts_until(
        lambda: (
            time.monotonic() > start_s + PEER_DELAY_S + 10
            and is_log_readable(0.1)
            and cluster.get_status()["groups"]["paired"] == 2
        )
    )
    time.sleep(5)
    print(cluster.run_command("scan", "--all", "--summary").stdout, end="")
    assert is_log_readable(5), "a record is lost"
    results = stubs[0].Get(log_pb2.GetRequest(group=0, hold_ids=HOLD_IDS), timeout=5).results
    open_ids = [result.record.system.hold.id.decode() for result in results if result.HasField("record")]
    rejected_count = len(cluster.run_command("credits", "rejected").stdout.splitlines())
    overdue_s = time.monotonic() - deadline_s
    cluster.print_log_lines("given up")

report_result(
    "no rejected credit, and no open hold",
    f"all records are intact, {rejected_count} of {len(paid_keys)} credits are rejected, and the holds {open_ids} are "
    f"open {overdue_s:.0f} s after their deadline",
    rejected_count == 0 and not open_ids,
)
