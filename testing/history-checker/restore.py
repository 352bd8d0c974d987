"""Completes the backup of a run, and restores it in parts into a new cluster, whose nodes fail meanwhile."""

import contextlib
import json
import pickle
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import TWINLOG, ProcessCluster, create_stub, decode_error, get_error_name, grpc, log_pb2

from model import LEDGER_PREFIX


def create_part_flags(index, part_count):
    return ["--part", f"{index + 1}/{part_count}"] * (part_count > 1)


def run_parts(cluster, target, arguments, part_count, **details):
    """Runs the part_count parts of a backup command against target at once, and logs an event in cluster for each."""

    def run_part(index):
        start, result = (
            time.monotonic(),
            target.run_command("backup", *arguments, *create_part_flags(index, part_count)),
        )
        output = {"output": result.stdout[-3000:], "error": result.stderr[-1000:]}
        cluster.log_event("backup_" + arguments[0], start, status=result.returncode, **output, **details)
        return result

    with ThreadPoolExecutor(part_count) as executor:
        return list(executor.map(run_part, range(part_count)))


def finish_backup(cluster, archive):
    """Completes and verifies the backup. check_backup.py compares its rows with the logs."""
    for name in cluster.backup_names:
        cluster.stop_process(name)
    path, part_count = cluster.directory / "backup", cluster.part_random.choice([1, len(cluster.backup_names)])
    run_parts(cluster, cluster, ["run", "--once", "--timeout", "20s", "--to", path], part_count)
    archive.read_final_statements()
    with open(cluster.directory / "history.pickle", "ab") as file:
        for summary in archive.summaries:
            pickle.dump(summary, file)
    [result] = run_parts(cluster, cluster, ["verify", "--json", "--from", path], 1)
    if not result.returncode:
        first_ms = int(1000 * (cluster.load_start_time + 4 + time.time() - time.monotonic()))
        times = [entry for entry in json.loads(result.stdout)["restorable_times"] if entry["end"] >= first_ms]
        entry = cluster.random.choice(times)
        restore_backup(
            cluster,
            cluster.random.randint(
                max(first_ms, entry["start"]),
                max(first_ms, entry["start"], min(entry["end"], int(time.time() * 1000) - 12000)),
            ),
        )


def read_restored_group(stub, group):
    """Returns the state and the retained records of group."""
    request, scanned = log_pb2.ScanRequest(group=group, scope=log_pb2.SCAN_SCOPE_SNAPSHOT), []
    while True:
        page = stub.Scan(request, timeout=20)
        scanned += [record.SerializeToString() for record in page.records]
        if not page.HasField("next_cursor"):
            break
        request.cursor.CopyFrom(page.next_cursor)
    records = []
    while page_records := stub.Read(
        log_pb2.ReadRequest(group=group, from_offset=page.start_offset + len(records)), timeout=20
    ).records:
        records += [record.SerializeToString() for record in page_records]
    return {
        "scanned": scanned,
        "records": records,
        "start_offset": page.start_offset,
        "end_offset": page.end_offset,
        "generation": page.header.generation,
        "repeats": [],
    }


def repeat_requests(stub, part, acknowledged):
    """Adds (original first_offset, result) to the repeats of part for each (first_offset, request) of acknowledged."""
    for first_offset, request in acknowledged:
        request.generation, request.no_forward, request.credit_wait_ms = part["generation"], False, 0
        try:
            reply = stub.Append(request, timeout=5)
            part["repeats"].append((first_offset, (reply.first_offset, reply.deduplicated)))
        except grpc.RpcError as error:
            part["repeats"].append((first_offset, get_error_name(error)))


def probe_account_rules(stub, group, part):
    """Returns (account, expected code, code) for each request that the rules of a restored account must refuse."""
    records = {record.key: record for record in map(log_pb2.Record.FromString, part["scanned"])}
    key = LEDGER_PREFIX + b"absent"
    probes = [(key, "INVALID_ARGUMENT", {"records": [{"key": key, "value": b"1"}]})]
    for key, record in records.items():
        if key.startswith(LEDGER_PREFIX) and (
            record.account.state or record.account.HasField("minimum") and record.account.minimum > -(2**62)
        ):
            credit = {"group": group, "key": LEDGER_PREFIX + b"absent", "amount": 2**61}
            transfer = {"payer": {"key": key, "minimum": -(2**63)}, "credits": [credit]}
            probes.append((key, "ACCOUNT_BLOCKED" if record.account.state else "OVERDRAFT", {"transfer": transfer}))
    results = []
    for key, expected, fields in probes:
        try:
            stub.Append(log_pb2.AppendRequest(group=group, idempotency_key=b"probe/" + key, **fields), timeout=20)
            results.append((key, expected, "OK"))
        except grpc.RpcError as error:
            results.append((key, expected, get_error_name(error)))
    return results


def read_restored_closes(cluster, stub, until_ms):
    """Returns summaries like those of load.py. Up to until_ms, closes and statements must be those of the original cluster."""
    random, summaries, now_ms = cluster.part_random, [], int(time.time() * 1000) - 1
    for _ in range(30):
        end_time = random.choice([until_ms + 1, until_ms - int(2 ** random.uniform(0, 15)), until_ms + 500, now_ms])
        key, start_time = random.choice([b"t/", LEDGER_PREFIX]) + b"%d" % random.randrange(3), end_time - 5000
        statement = log_pb2.StatementRequest(
            group=random.randrange(cluster.group_count), key=key, from_time=start_time, to_time=end_time
        )
        for kind, method, request in [
            ("balances", stub.ReadBalances, log_pb2.BalancesRequest(time=end_time, prefixes=[b"t/"])),
            ("statement", stub.ReadStatement, statement),
        ]:
            # The checker compares only what has started after the last loss of writes, and of the others the totals.
            start = time.monotonic() - (now_ms - until_ms) / 1000 if end_time <= until_ms + 1 else -1
            summary = {"kind": kind, "start": start, "end": time.monotonic(), "request": request.SerializeToString()}
            try:
                summaries.append(
                    summary
                    | {"pages": [page.SerializeToString() for page in method(request, timeout=20)], "error": None}
                )
            except grpc.RpcError as error:
                if get_error_name(error) != "OFFSET_OUT_OF_RANGE":
                    summaries.append(summary | {"pages": [], "error": decode_error(error).SerializeToString()})
    return summaries


def disturb_restore(target, random, stop_event):
    """Kills or reboots nodes of target up to three times."""
    nodes = range(len(target.endpoints))
    time.sleep(random.uniform(0, 0.5))
    for _ in range(3):
        if stop_event.wait(random.uniform(0, 1)):
            break
        stopped_nodes, is_reboot = random.choice([[random.choice(nodes)], nodes[::2], nodes]), random.random() < 0.3
        for node in stopped_nodes:
            target.stop_process(f"node-{node}", is_reboot)
        time.sleep(random.choice([0, 0.5, 2]))
        for node in stopped_nodes:
            target.start_node(node)


def restore_parts(cluster, target, arguments, part_count, until_ms):
    """Returns whether the restore has succeeded. After faults, it may need one repetition."""
    if cluster.part_random.random() < 0.7:
        stop_event, nodes = threading.Event(), range(len(target.endpoints))
        thread = threading.Thread(target=disturb_restore, args=[target, cluster.part_random, stop_event])
        for node in nodes:
            target.set_faults(node, {"disk": {"flush_delay_ms": 60}})
        thread.start()
        results = run_parts(cluster, target, arguments, part_count, may_fail=True, until=until_ms)
        stop_event.set()
        thread.join()
        assert target.wait_until_paired(60), "the restored cluster is not paired after 60 s"
        for node in nodes:
            target.set_faults(node, {})
        if not any(result.returncode for result in results):
            return True
    return not any(result.returncode for result in run_parts(cluster, target, arguments, part_count, until=until_ms))


def restore_backup(cluster, until_ms):
    """Restores the snapshot at until_ms into a new cluster, and adds what that has to the history."""
    acknowledged, history_path = [], cluster.directory / "history.pickle"
    with open(history_path, "rb") as file, contextlib.suppress(EOFError):
        while row := pickle.load(file):
            if (
                isinstance(row, tuple)
                and row[0] == "append"
                and not row[6]
                and (request := log_pb2.AppendRequest.FromString(row[5])).idempotency_key
            ):
                acknowledged.append((log_pb2.AppendReply.FromString(row[7]).first_offset, request))
    acknowledged = list(
        {
            request.idempotency_key: (offset, request)
            for offset, request in cluster.random.sample(acknowledged, min(200, len(acknowledged)))
        }.values()
    )
    for name in list(cluster.processes):
        cluster.stop_process(name)
    with ProcessCluster(cluster.part_random.choice([2, 4])) as target:
        for index in range(3):
            target.start_witness(index)
        for node in range(len(target.endpoints)):
            target.start_node(node)
        target.run_command("cluster", "init", "--groups", cluster.group_count, "--for-restore", *target.store_flags)
        arguments = ["restore", "--from", cluster.directory / "backup", "--until", until_ms, "--timeout", "30s"]
        part_count = min(cluster.part_random.choice([1, 2, 4]), cluster.group_count)
        if part_count > 1:  # An interrupted part must continue.
            flags = [*create_part_flags(0, part_count), "--endpoints", target.endpoints[0]]
            with subprocess.Popen(
                [TWINLOG, "backup", *map(str, arguments), *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as process:
                time.sleep(cluster.part_random.uniform(0.02, 0.3))
                process.kill()
        if restore_parts(cluster, target, arguments, part_count, until_ms):
            has_ledger = cluster.ledger_time_ms and until_ms > cluster.ledger_time_ms
            if has_ledger:
                if (
                    ledgers := target.run_command("ledger", "list")
                ).returncode or LEDGER_PREFIX.decode() not in ledgers.stdout:
                    cluster.log_event("lost_ledger", output=ledgers.stdout + ledgers.stderr)
            stub, summary = (
                create_stub(target.endpoints[0]),
                target.run_command("scan", "--all", "--summary", "--prefix", "t/", "--timeout", "20s"),
            )
            closes = read_restored_closes(cluster, stub, until_ms)
            parts = [read_restored_group(stub, group) for group in range(cluster.group_count)]
            for group, part in enumerate(parts):
                part["probes"] = probe_account_rules(stub, group, part) if has_ledger else []
                repeat_requests(stub, part, [pair for pair in acknowledged if pair[1].group == group])
            with open(history_path, "ab") as file:
                for close in closes:
                    pickle.dump(close, file)
                pickle.dump(
                    {
                        "kind": "restored",
                        "until": until_ms,
                        "groups": parts,
                        "trial_balance": (summary.stdout or summary.stderr).split()[-1],
                    },
                    file,
                )
