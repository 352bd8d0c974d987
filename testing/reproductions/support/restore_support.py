"""Backs up a cluster under a recorded load of transfers, restores it, and checks the new cluster against the record."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import TWINLOG, LocalCluster, get_unix_ms, log_pb2
from transfers_support import ACCOUNTS, CLIENT_COUNT, GROUP_COUNT, Operation, ScenarioRun

# Seals and credits raise a logical time above the clock by a few milliseconds.
MAX_LOGICAL_TIME_SKEW_MS = 100


class BackupRun(ScenarioRun):
    def __init__(self, cluster, seed):
        super().__init__(cluster, seed)
        self.url, self.processes, self.reply_times, self.open_holds = cluster.directory / "backup", [], {}, []

    def send_request(self, method, request, timeout_s):
        result = super().send_request(method, request, timeout_s)
        if method == "Append" and result is not None:
            self.reply_times.setdefault(request.idempotency_key, get_unix_ms())
        return result

    def run_json_command(self, command):
        result = self.run_command(f"{command} --json")
        assert result.returncode == 0, f"`{command}` failed: {result.stderr}"
        return json.loads(result.stdout)

    def run_store_command(self, command):
        arguments = [TWINLOG, "backup", *command.split(), "--from", self.url, "--json"]
        result = json.loads(subprocess.check_output(arguments))
        print(f"$ backup {command}: {result}")
        return result

    def start_command(self, command):
        self.processes.append(subprocess.Popen([TWINLOG, *command.split(), "--dir", self.cluster.directory]))
        return self.processes[-1]

    def start_backup(self, flags=""):
        return self.start_command(f"backup run --to {self.url} --interval 300ms --log-level error {flags}")

    def kill_processes(self):
        while self.processes:
            self.processes[-1].kill()
            self.processes.pop().wait()

    def finish_backup(self):
        self.kill_processes()
        self.run_json_command(f"backup run --to {self.url} --once")
        return self.run_store_command("verify")["restorable_times"]

    def apply_transfer(self, key, group, **fields):
        self.record_transfer(key, group, **fields)
        operation = next(each for each in reversed(self.operations) if each.request.idempotency_key == key)
        operation.result = self.send_request("Append", operation.request, 20)
        if not operation.is_applied():
            self.violations.append(f"open hold: {key} got {operation.result}")

    def create_long_holds(self):
        for index, (group, account) in enumerate(ACCOUNTS):
            hold = log_pb2.NewHold(id=b"long/%d/%d" % (self.seed, index), amount=1000, timeout_ms=3_600_000)
            self.apply_transfer(hold.id, group, payer=log_pb2.Payer(key=account, minimum=-(2**63)), new_hold=hold)
            self.open_holds.append((group, hold.id))

    def capture_long_holds(self):
        while self.open_holds:
            group, hold_id = self.open_holds.pop()
            credit = log_pb2.Credit(group=ACCOUNTS[0][0], key=ACCOUNTS[0][1], amount=600)
            self.apply_transfer(hold_id + b"/capture", group, hold_id=hold_id, credits=[credit])

    @contextlib.contextmanager
    def apply_load(self):
        self.create_long_holds()
        with ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
            self.start_load(executor)
            try:
                time.sleep(2)
                yield
            finally:
                self.stop_load()

    def read_retained_records(self, group):
        """Returns the records by offset."""
        records, request = {}, log_pb2.ReadRequest(group=group, from_offset=self.get_start_offset(group))
        while page := self.send_request("Read", request, 20).records:
            records.update((record.offset, record) for record in page)
            request.from_offset = page[-1].offset + 1
        return records

    def adopt_history(self, source, logical_time):
        """Copies the calls of source. Only the replies from before logical_time bind the restored cluster."""
        for operation in source.operations:
            reply_time = source.reply_times.get(operation.request.idempotency_key, logical_time)
            is_binding = reply_time < logical_time - MAX_LOGICAL_TIME_SKEW_MS
            self.operations.append(Operation(operation.request, operation.result if is_binding else None))
        self.checks_logs, self.open_holds = source.checks_logs, list(source.open_holds)

    def repeat_operation(self, operation):
        """Unlike a forced recovery, a restore changes no reply from before its snapshot."""
        old = Operation(None, operation.result)
        super().repeat_operation(operation)
        results = [each.result.first_offset if each.is_applied() else str(each.result) for each in (old, operation)]
        if old.result is not None and results[0] != results[1]:
            self.violations.append(f"old retry: {operation.request.idempotency_key} got {results}")

    def compare_logs(self, source, logical_time):
        for group in range(GROUP_COUNT):
            start_offset = source.get_start_offset(group)
            expected, actual = (
                [
                    record
                    for offset, record in run.read_retained_records(group).items()
                    if offset >= start_offset and record.logical_time <= logical_time
                ]
                for run in (source, self)
            )
            if expected != actual:
                self.violations.append(f"log: group {group} differs, with {len(actual)} of {len(expected)} records")

    def check_restored_ledger(self):
        """Checks the trial balance, captures the open holds, repeats every call, and checks the balances."""
        print("after the restore:", self.read_trial_balance().strip())
        binding = [operation for operation in self.operations if operation.result is not None]
        declined_count = sum(not operation.is_applied() for operation in binding)
        if (result := self.run_command("credits repair --all --dry-run")).returncode:
            self.violations.append(f"not repaired: {result.stdout[-200:]}")
        self.capture_long_holds()
        self.check_history()
        print(f"{len(self.operations)} calls, {len(binding)} binding replies, {declined_count} of them declined")
        print(f"{len(self.violations)} violations", *self.violations[:3], *self.violations[3:][-2:], sep="\n")


@contextlib.contextmanager
def create_run(node_count, seed, settings=(), group_count=GROUP_COUNT):
    with LocalCluster(node_count, group_count, ["shard.preferred_rack=rack-a", *settings]) as cluster:
        run = BackupRun(cluster, seed)
        try:
            yield run
        finally:
            run.kill_processes()
