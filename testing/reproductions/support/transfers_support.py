"""Records transfers, holds and snapshots during a fault scenario, and checks the history."""

import json
import random
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from support import TWINLOG, LocalCluster, create_stub, decode_error, grpc, log_pb2, report_result, wait_until

NODE_COUNT, GROUP_COUNT, CLIENT_COUNT = 6, 12, 24
ACCOUNTS = [(group, b"account/%d" % index) for group in range(GROUP_COUNT) for index in range(4)]
REFUSALS = (log_pb2.ERROR_CODE_OVERDRAFT, log_pb2.ERROR_CODE_HOLD_NOT_OPEN, log_pb2.ERROR_CODE_HOLD_EXCEEDED)
CLOSED_KEY = b"closed"


@dataclass
class Operation:
    request: object
    result: object = None  # An AppendReply, an error code, or None for an unknown outcome.

    def is_applied(self):
        return isinstance(self.result, log_pb2.AppendReply)


class ScenarioRun:
    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.random = cluster, seed, random.Random(seed)
        self.stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
        self.operations, self.violations, self.snapshot_totals = [], [], []
        self.is_stopping, self.checks_logs = threading.Event(), True
        self.error_counts = Counter()
        self.may_lose_protected_writes = False

    def run_command(self, command):
        arguments = [TWINLOG, *command.split(), "--dir", self.cluster.directory]
        return subprocess.run(arguments, capture_output=True, text=True, timeout=150)

    def run_step(self, command, delay_s=0):
        result = self.run_command(command)
        print(f"$ {command}: {result.returncode}\n{result.stdout[-1500:]}{result.stderr[-600:]}", end="")
        time.sleep(delay_s)
        return result

    def start_command(self, command):
        arguments = [TWINLOG, *command.split(), "--dir", self.cluster.directory]
        return subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True)

    def check_condition(self, condition, violation):
        if not condition:
            self.violations.append(violation)

    def send_request(self, method, request, timeout_s):
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            try:
                return getattr(random.choice(self.stubs), method)(request, timeout=1)
            except grpc.RpcError as rpc_error:
                error = decode_error(rpc_error)
                self.error_counts[log_pb2.ErrorCode.Name(error.code)] += 1
                if error.code in REFUSALS:
                    return error.code
                if error.code in (log_pb2.ERROR_CODE_IDEMPOTENCY_MISMATCH, log_pb2.ERROR_CODE_HOLD_EXISTS):
                    self.violations.append(f"unexpected refusal: {error.message}")
                    return error.code
                time.sleep(0.01)
        return None

    def record_transfer(self, key, group, **fields):
        request = log_pb2.AppendRequest(group=group, idempotency_key=key, transfer=log_pb2.Transfer(**fields))
        request.credit_wait_ms = random.choice([0, 0, 0, 100])
        for index, credit in enumerate(request.transfer.credits):
            credit.headers.add(key="id", value=b"%s#%d" % (key, index))
        self.operations.append(Operation(request, self.send_request("Append", request, 0.1)))

    def generate_load(self, client_index):
        generator = random.Random(f"{self.seed}/{client_index}")

        def create_credit():
            group, key = generator.choice(ACCOUNTS + ACCOUNTS[:1] * 10)
            key = CLOSED_KEY if generator.random() < 0.03 else key
            amount = generator.randrange(1, 10**6)
            return log_pb2.Credit(group=group, key=key, amount=amount, require_existing=key == CLOSED_KEY)

        while not self.is_stopping.wait(0.03):
            key, (group, account) = generator.randbytes(8).hex().encode(), generator.choice(ACCOUNTS)
            payer = log_pb2.Payer(key=account, minimum=generator.choice([0, -(2**63), -(2**63)]))
            credits = [create_credit() for _ in range(generator.choice([1, 1, 2, 8]))]
            if generator.random() < 0.75:
                self.record_transfer(key, group, payer=payer, credits=credits)
                continue
            hold = log_pb2.NewHold(id=key, amount=4 * 10**6, timeout_ms=int(2 ** generator.uniform(2, 12)))
            self.record_transfer(key, group, payer=payer, new_hold=hold)
            for index in range(generator.randrange(3)):
                self.record_transfer(
                    b"%s/%d" % (key, index), group, hold_id=key, credits=generator.choice([credits, []])
                )

    def append_large_values(self, group, mebibyte_count):
        for index in range(mebibyte_count):
            request = log_pb2.AppendRequest(
                group=group, idempotency_key=b"large/%d" % index, records=[{"value": bytes(1 << 20)}]
            )
            self.send_request("Append", request, 5)

    def read_trial_balance(self):
        totals = self.snapshot_totals  # A repair replaces the list.
        result = self.run_command("scan --all --summary --timeout 3s")
        if result.returncode == 0:
            totals.append(int(result.stdout.split()[-1]))
        return result.stdout or result.stderr

    def read_trial_balances(self):
        while not self.is_stopping.wait(0.2):
            self.read_trial_balance()

    def start_load(self, executor):
        self.futures = [executor.submit(self.generate_load, index) for index in range(CLIENT_COUNT)]
        self.futures.append(executor.submit(self.read_trial_balances))

    def stop_load(self):
        self.is_stopping.set()
        for future in self.futures:
            future.result()

    def is_settled(self):
        summary = self.read_trial_balance()
        return " 0 held" in summary and " 0 in transit" in summary

    def repeat_operation(self, operation):
        first, operation.result = Operation(None, operation.result), self.send_request("Append", operation.request, 20)
        old, new = first.result, operation.result
        assert new is not None, f"group {operation.request.group} is unavailable"
        is_recovered = self.generations[operation.request.group] > 1
        if not first.is_applied():
            is_correct = old is None or old == new or is_recovered
        elif (
            old.copies == 1
            and old.header.generation < self.generations[operation.request.group]
            and (self.may_lose_protected_writes or not old.tail_protected)
        ):
            is_correct = True
        else:
            fields = ("first_offset", "payer_balance", "credit_sequences")
            is_correct = operation.is_applied() and all(getattr(old, name) == getattr(new, name) for name in fields)
        for reply in (each.result for each in (first, operation) if each.is_applied()):
            for credit, state in zip(operation.request.transfer.credits, reply.credit_states, strict=True):
                is_correct &= state != (
                    log_pb2.CREDIT_STATE_APPLIED if credit.key == CLOSED_KEY else log_pb2.CREDIT_STATE_REJECTED
                )
        if not is_correct:
            self.violations.append(f"repeat: {operation.request.idempotency_key} got {old}, and then {new}")

    def scan_group(self, group):
        request, records = log_pb2.ScanRequest(group=group, scope=log_pb2.SCAN_SCOPE_SNAPSHOT), []
        while (page := self.send_request("Scan", request, 20)).HasField("next_cursor"):
            records += page.records
            request.cursor.CopyFrom(page.next_cursor)
        return records + list(page.records)

    def read_log(self, group):
        records = []
        while page := self.send_request("Read", log_pb2.ReadRequest(group=group, from_offset=len(records)), 20).records:
            records += page
        return records

    def get_group_end(self, group, timeout_s=20):
        return self.send_request("Get", log_pb2.GetRequest(group=group, keys=[CLOSED_KEY]), timeout_s)

    def get_start_offset(self, group):
        return self.send_request("Scan", log_pb2.ScanRequest(group=group), 20).start_offset

    def compare_counts(self, name, expected, actual):
        differing_keys = [key for key in {*expected, *actual} if expected[key] != actual[key]]
        self.violations += [f"{name}: {key} has {actual[key]}, expected {expected[key]}" for key in differing_keys]

    def check_history(self):
        self.generations = [self.get_group_end(group).header.generation for group in range(GROUP_COUNT)]
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(self.repeat_operation, self.operations))
        if not wait_until(self.is_settled, 20):
            self.violations.append(f"not settled: {self.read_trial_balance()}")
        balances, credit_counts, hold_counts, resolution_counts = Counter(), Counter(), Counter(), Counter()
        hold_payers = {each.request.transfer.new_hold.id: each.request.transfer.payer.key for each in self.operations}
        for request in (operation.request for operation in self.operations if operation.is_applied()):
            transfer = request.transfer
            hold_counts.update(filter(None, [transfer.new_hold.id]))
            resolution_counts.update(filter(None, [transfer.hold_id]))
            for credit in transfer.credits:
                balances[request.group, transfer.payer.key or hold_payers[transfer.hold_id]] -= credit.amount
                balances[credit.group, credit.key] += credit.amount
                credit_counts[credit.headers[0].value] += 1
        self.violations += [f"resolved too often: hold {hold_id}" for hold_id in resolution_counts - hold_counts]
        stored_balances, logged_credits, logged_resolutions = Counter(), Counter(), Counter()
        for group in range(GROUP_COUNT):
            for record in self.scan_group(group):
                hold = record.system.hold
                stored_balances[group, record.key or hold.key] += hold.amount or int(record.value)
            for record in self.read_log(group) if self.checks_logs else []:
                if record.HasField("source_group") and (record.delta < 0 or record.system.closed_hold.id):
                    reversed_headers = record.headers or record.system.closed_hold.headers
                    logged_credits.subtract(header.value for header in reversed_headers)
                    continue
                logged_credits.update(header.value for header in record.headers or record.system.hold.headers)
                logged_resolutions.update(filter(None, [record.system.closed_hold.id, record.system.expired_hold.id]))
        self.compare_counts("balance", balances, stored_balances)
        if self.checks_logs:
            self.compare_counts("credit", credit_counts, logged_credits)
            self.compare_counts("hold", hold_counts, logged_resolutions)
        self.violations += [f"trial balance: {total}" for total in self.snapshot_totals if total]

    def confine_debits_to_rack_a(self):
        """Leaves the new debits of node 0 only in rack-a, and their credits in both racks.

        Such credits flow only while all of rack-b is unreachable. Nodes 3 and 5 then return and catch up.
        """
        self.run_step("local fault kill --target node:1", 1)
        self.run_step("local fault cut --from node:0 --to rack-b")
        faults = [self.cluster.inject_fault("kill", "--target", f"node:{node_id}", "--json") for node_id in (3, 5)]
        time.sleep(4)
        for fault in faults:
            self.run_step(f"local heal --id {json.loads(fault)['id']}")
        expected_count = GROUP_COUNT // 2  # The other groups have a replica on node 0 or 1.

        def count_paired_groups():
            status = json.loads(self.run_command("cluster status --json").stdout or "null")
            return status["groups"]["paired"] if status else 0

        assert wait_until(lambda: count_paired_groups() >= expected_count, 60, 0.5), (
            f"fewer than {expected_count} groups are paired after 60 s"
        )

    def recover_groups(self, flags="--accept-data-loss"):
        """Returns the standard output of all commands."""
        commands = (f"cluster recover --all-unavailable --keep-node {node} {flags}" for node in (1, 3, 5, 0, 2, 4))
        return "".join(self.run_step(command).stdout for command in commands)

    def check_repair(self):
        """Requires that `cluster recover` has repaired every channel. Only the later trial balances count."""
        if (result := self.run_command("credits repair --all --dry-run")).returncode:
            self.violations.append(f"not repaired: {result.stdout[-600:]}{result.stderr}")
        self.snapshot_totals, self.may_lose_protected_writes = [], True

    def trim_groups(self):
        self.checks_logs = False
        for group in range(GROUP_COUNT):
            if end := self.get_group_end(group, 0.2):
                request = log_pb2.TrimRequest(
                    group=group, before_offset=end.end_offset, generation=end.header.generation
                )
                self.send_request("Trim", request, 0.2)


def run_scenario(scenario, seed, settings=()):
    with LocalCluster(NODE_COUNT, GROUP_COUNT, ["shard.preferred_rack=rack-a", *settings]) as cluster:
        run = ScenarioRun(cluster, seed)
        with ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
            run.start_load(executor)
            try:
                time.sleep(2)
                scenario(run)
                time.sleep(3)
            finally:
                run.stop_load()
        run.run_step("cluster status --wait-paired 30s")
        replies = [operation.result for operation in run.operations if operation.is_applied()]
        print("(copies, tail_protected):", Counter((reply.copies, reply.tail_protected) for reply in replies))
        print("errors:", run.error_counts)
        run.check_history()
        print(*run.violations[:5], sep="\n")
        kinds = dict(Counter(violation.split(":")[0] for violation in run.violations))
        summary = f"{len(run.operations)} calls, {len(run.snapshot_totals)} snapshots, violations: {kinds}"
        report_result("no violation", summary, not kinds)
