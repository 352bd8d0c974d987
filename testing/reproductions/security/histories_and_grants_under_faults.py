"""Records appends, histories and restricted reads through relays while nodes fail, and compares them with the final logs.

With --control, there is no fault.
"""

import copy
import itertools
import json
import random
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from access_support import AccessCluster, call_method, is_denied, is_error
from support import IS_CONTROL, create_payment, log_pb2, report_result

GROUP_COUNT = 4
ACCOUNTS = [(group, b"%s/%d" % (prefix, group)) for group in range(GROUP_COUNT) for prefix in (b"shop", b"secret")]
FAULTS = [
    "kill --target node:2",
    "pause --target node:1",
    "cut --from rack-a --to rack-b",
    "stop --target node:0",
    "wipe --target node:3",
]
RETRY_CODES = {
    0,
    *(
        log_pb2.ErrorCode.Value(f"ERROR_CODE_{name}")
        for name in ("NOT_LEADER", "UNAVAILABLE", "OVERLOADED", "DEADLINE_EXCEEDED")
    ),
}
stopped, violations, counts = threading.Event(), [], Counter()
acknowledged_offsets, appends, histories = defaultdict(lambda: [-1]), [], []


def check_promise(name, is_kept, details):
    counts[name] += 1
    if not is_kept:
        violations.append(f"{name}: {details}"[:400])


def call_any_node(stubs, method_name, request):
    deadline, delay_s = time.monotonic() + 90, 0.0002
    while (
        is_error(result := call_method(getattr(random.choice(stubs), method_name), request, 1))
        and result.code in RETRY_CODES
    ):
        assert time.monotonic() < deadline, f"{method_name} fails for 90 s: {result}"
        counts["retried calls"] += 1
        time.sleep(delay_s)
        delay_s = min(delay_s * 2, 0.02)
    return result


def send_append(request, account=None):
    request.idempotency_key = random.randbytes(8).hex().encode()
    reply = call_any_node(owner, "Append", request)
    assert not is_error(reply), reply
    appends.append((request, reply))
    if account:
        acknowledged_offsets[account].append(reply.first_offset)


def write_account():
    group, key = account = random.choice(ACCOUNTS)
    credits = [{"group": group, "key": key, "amount": 2} for group, key in random.sample(ACCOUNTS, 2)]
    payer, hold_id = {"key": key, "minimum": -(10**9)}, random.randbytes(8)
    match random.randrange(6):
        case 0:
            record = random.choice([{"key": key, "value": b"7"}, {"key": key, "tombstone": True}])
            send_append(log_pb2.AppendRequest(group=group, records=[record]), account)
        case 1:
            records = [{"key": key, "add": {"delta": delta}} for delta in range(1, 6)]
            send_append(log_pb2.AppendRequest(group=group, records=records), account)
        case 2:
            send_append(log_pb2.AppendRequest(group=group, transfer={"payer": payer, "credits": credits}), account)
        case 3:
            hold = {"id": hold_id, "amount": random.choice([4, 9]), "timeout_ms": random.choice([50, 600_000])}
            send_append(log_pb2.AppendRequest(group=group, transfer={"payer": payer, "new_hold": hold}), account)
            if hold["timeout_ms"] > 50:
                send_append(log_pb2.AppendRequest(group=group, transfer={"hold_id": hold_id, "credits": credits}))
        case _:
            records = [{"key": b"secret/padding", "value": random.randbytes(8000)} for _ in range(5)]
            send_append(log_pb2.AppendRequest(group=group, records=records))


def read_history(account, page_size, **times):
    request, changes = log_pb2.HistoryRequest(group=account[0], key=account[1], max_changes=page_size, **times), []
    while True:
        page = call_any_node(owner, "History", request)
        assert not is_error(page), page
        check_promise("page size", len(page.changes) <= page_size, request)
        changes += page.changes
        if not page.HasField("next_cursor"):
            return changes[::-1], page.trimmed
        request.cursor.CopyFrom(page.next_cursor)


def record_history():
    account = random.choice(ACCOUNTS)
    acknowledged_offset = max(acknowledged_offsets[account])
    histories.append((account, acknowledged_offset, *read_history(account, random.choice([7, 33, 1000]))))


def check_restricted_calls():
    group = random.randrange(GROUP_COUNT)
    own_key, other_key = b"shop/%d" % group, b"secret/%d" % group
    for name, request in [
        ("Read", log_pb2.ReadRequest(group=group, from_offset=max(0, acknowledged_offsets[group, own_key][-1] - 30))),
        ("History", log_pb2.HistoryRequest(group=group, key=own_key)),
        ("Scan", log_pb2.ScanRequest(group=group, prefix=b"shop/", scope="SCAN_SCOPE_SNAPSHOT")),
        ("Scan", log_pb2.ScanRequest(group=group, scope="SCAN_SCOPE_HOLDS")),
        ("ListCredits", log_pb2.ListCreditsRequest(group=group)),
    ]:
        reply = call_any_node(shop, name, request)
        check_promise("filtered reply", not is_error(reply) and b"secret" not in reply.SerializeToString(), reply)
    transfer = {"payer": {"key": own_key}, "credits": [{"key": other_key, "amount": 1}]}
    for name, request in [
        ("Append", create_payment(group, key=other_key)),
        ("Append", log_pb2.AppendRequest(group=group, idempotency_key=b"denied", transfer=transfer)),
        ("Get", log_pb2.GetRequest(group=group, keys=[own_key, other_key])),
        ("History", log_pb2.HistoryRequest(group=group, key=other_key)),
        ("Scan", log_pb2.ScanRequest(group=group, prefix=b"s")),
        ("CommitCursor", log_pb2.CommitCursorRequest(group=group, name="secret")),
    ]:
        check_promise("denied call", is_denied(call_any_node(shop, name, request)), request)


def repeat_until_stopped(function):
    while not stopped.is_set():
        function()


def read_log(group):
    records = []
    while page := call_any_node(owner, "Read", log_pb2.ReadRequest(group=group, from_offset=len(records))).records:
        records += page
    return records


def list_records(account):
    """Returns the account's records as a history has them: only a read adds the event of the payment."""
    records = [copy.copy(record) for record in logs[account[0]] if record.key == account[1]]
    for record in records:
        record.ClearField("payment")
    return records


def hide_counterparties(record):
    """Returns the record without the payees and the payer that the name `shop` may not read."""
    record = copy.deepcopy(record)
    for credit in [credit for credit in record.payment.credits if credit.key.startswith(b"secret")]:
        record.payment.credits.remove(credit)
    rows = [record, record.system.debit_copy.outbox, *(row for _, row in record.system.ListFields())]
    for debit in [row.debit for row in rows if hasattr(row, "debit")]:
        if debit.payer.startswith(b"secret"):
            debit.ClearField("payer")
    return record


def check_restricted_streams(group, stub):
    replies = stub.Consume(log_pb2.ConsumeRequest(groups=[group]), timeout=60)
    consumed_pages = (page for reply in replies for page in reply.pages)
    for pages in (consumed_pages, stub.Subscribe(log_pb2.SubscribeRequest(group=group), timeout=60)):
        records = list(itertools.islice((record for page in pages for record in page.records), len(logs[group])))
        for record, expected in zip(records, logs[group], strict=True):
            if expected.HasField("system") and not expected.system.WhichOneof("row"):
                # Such a record, like the timer of a hold, names no key, so its writer needs `read` on all keys.
                expected = copy.copy(expected)
                expected.ClearField("writer")
            expected = hide_counterparties(expected)
            is_redacted = record.redacted and record.offset == expected.offset
            is_correct = is_redacted if b"secret" in expected.SerializeToString() else record == expected
            check_promise("streamed record", is_correct and b"secret" not in record.SerializeToString(), record)


def has_expected_hold(account, change, transfer):
    """At the end of a closed account's hold, new_hold is the rejected credit of its remainder."""
    ended_amount = change.closed_hold.amount + change.expired_hold.amount
    remainder = ended_amount - sum(credit.amount for credit in transfer.credits)
    if not change.record.tombstone or remainder <= 0:
        return change.new_hold.id == transfer.new_hold.id
    expected = (b"rejected/%d/%d" % (account[0], change.record.offset + 1), account[1], remainder)
    return (change.new_hold.id, change.new_hold.key, change.new_hold.amount) == expected


def check_time_ranges(start_offsets):
    for account, _ in itertools.product(ACCOUNTS, range(8)):
        records, start_offset = list_records(account), start_offsets[account[0]]
        bounds = [random.choice(records), random.choice([random.choice(records), logs[account[0]][start_offset]])]
        from_time, to_time = sorted(record.timestamp + random.randrange(2) for record in bounds)
        selected = [record for record in records if from_time <= record.timestamp <= to_time]
        expected = [record for record in selected if record.offset >= start_offset]
        changes, is_trimmed = read_history(account, 23, from_time=from_time, to_time=to_time + 1)
        details = (account, from_time, to_time, start_offset, len(changes), len(expected), is_trimmed)
        check_promise("time range", [change.record for change in changes] == expected, details)
        check_promise("trimmed flag", is_trimmed or selected == expected, details)
        is_after_trim = start_offset == 0 or logs[account[0]][start_offset].timestamp < from_time
        check_promise("no false trimmed flag", not (is_trimmed and is_after_trim), details)
    for group, key in ACCOUNTS:
        output = json.loads(cluster.run_command("history", key.decode(), "--group", group, "--json"))
        expected = [record.offset for record in list_records((group, key)) if record.offset >= start_offsets[group]]
        offsets = [change["record"]["offset"] for change in reversed(output["changes"])]
        check_promise("command line", offsets == expected and output["trimmed"] == (start_offsets[group] > 0), key)


with AccessCluster(GROUP_COUNT) as cluster:
    owner = cluster.create_stubs("payments", "operator")
    shop = cluster.create_stubs("shop", "client", "read,write,cursor", "shop/")
    cluster.run_command("cluster", "access", "grant", "shop", "id", "--prefix", "")
    cluster.wait_until_paired()
    with ThreadPoolExecutor(16) as executor:
        functions = [write_account] * 10 + [record_history] * 4 + [check_restricted_calls] * 2
        futures = [executor.submit(repeat_until_stopped, function) for function in functions]
        try:
            for fault in FAULTS:
                time.sleep(2)
                if not IS_CONTROL:
                    cluster.inject_fault(*fault.split())
                time.sleep(2)
                cluster.run_command("local", "heal")
                cluster.wait_until_paired()
        finally:
            stopped.set()
        for future in futures:
            future.result()
    time.sleep(3)
    logs = [read_log(group) for group in range(GROUP_COUNT)]
    requests = {request.idempotency_key: request for request, _ in appends}
    for request, reply in appends:
        record = logs[request.group][reply.first_offset]
        check_promise("writer", record.writer == "payments", record)
    for account, acknowledged_offset, changes, is_trimmed in histories:
        expected = list_records(account)
        is_prefix = [change.record for change in changes] == expected[: len(changes)]
        is_current = all(record.offset > acknowledged_offset for record in expected[len(changes) :])
        check_promise("history", is_prefix and is_current and not is_trimmed, (account, is_prefix, is_current))
    for account in ACCOUNTS:
        for change in read_history(account, 1000)[0]:
            is_cause = change.idempotency_key and not change.record.HasField("source_group")
            transfer = requests[change.idempotency_key].transfer if is_cause else log_pb2.Transfer()
            is_equal = list(change.credits) == list(transfer.credits) and has_expected_hold(account, change, transfer)
            check_promise("cause", is_equal and change.closed_hold.id == transfer.hold_id, change)
    for group in range(GROUP_COUNT):
        check_restricted_streams(group, shop[0])
    for share in (0, 0.3, 0.95):
        start_offsets = [int(len(log) * share) for log in logs]
        for group, offset in enumerate(start_offsets):
            reply = call_any_node(owner, "Trim", log_pb2.TrimRequest(group=group, before_offset=offset))
            start_offsets[group] = reply.start_offset
        check_time_ranges(start_offsets)
        if not IS_CONTROL:
            cluster.inject_fault("stop", "--target", "rack-a")
        check_time_ranges(start_offsets)
        cluster.run_command("local", "heal")
        cluster.wait_until_paired()
    print(dict(counts), "records:", [len(log) for log in logs], *violations[:10], sep="\n")

report_result("no violation", f"{len(violations)} violations", not violations)
