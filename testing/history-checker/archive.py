"""Compacts the backup of a run beside its faults, and reads statements that need the archive."""

import datetime
import json
import random
import shutil
import subprocess
import threading
import time

from support import TWINLOG, log_pb2

from model import LEDGER_PREFIX


def convert_statement(rows):
    """Returns the StatementReply of the rows that `twinlog statement --json` has printed."""
    reply = log_pb2.StatementReply(opening_balance=rows[0]["balance"], closing_balance=rows[-1]["balance"])
    for row in rows[1:-1]:
        reply.lines.add(
            time=round(datetime.datetime.fromisoformat(row["time"]).timestamp() * 1000),
            reference=row.get("reference", "").encode(),
            counterparties=[name.encode() for name in row.get("counterparty", "").split(", ") if name],
            **{name: row[name] for name in ("offset", "amount", "held_change", "balance")},
        )
    return reply


class ArchiveLoad:
    """Its summaries have the form of the statements in load.py."""

    def __init__(self, cluster, seed):
        self.cluster, self.random, self.summaries = cluster, random.Random(f"archive/{seed}"), []
        self.path, self.start_ms = cluster.directory / "backup", int(time.time() * 1000)
        self.stop_event, self.thread = threading.Event(), threading.Thread(target=self.run_rounds, daemon=True)
        self.thread.start()

    def compact_backup(self, is_final):
        part, age = ("1/1", "0s") if is_final else map(self.random.choice, (["1/1", "1/1", "1/2", "2/2"], ["0s", "3s"]))
        arguments = ["backup", "compact", "--from", self.path, "--before", age, "--part", part]
        with subprocess.Popen([TWINLOG, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
            if not is_final and self.random.random() < 0.3:
                time.sleep(self.random.uniform(0.02, 0.4))
                process.kill()
            error = process.stderr.read().decode()
        if process.returncode > 0:
            self.cluster.log_event("failed_compaction", error=error[-1000:])

    def read_statement(self, path, is_final):
        times = sorted(self.random.sample(range(self.start_ms, int(time.time() * 1000)), 2))
        request = log_pb2.StatementRequest(
            group=self.random.randrange(min(8, self.cluster.group_count)),
            key=self.random.choice([b"t/", b"t/c/", LEDGER_PREFIX]) + b"%d" % self.random.randrange(3),
            from_time=times[0] * (self.random.random() < 0.7),
            to_time=times[1] * (self.random.random() < 0.7),
        )
        flags = ["--backup", path, "--group", request.group, "--from-time", request.from_time, "--json"]
        flags += ["--to-time", request.to_time] * bool(request.to_time)
        start, result = time.monotonic(), self.cluster.run_command("statement", request.key.decode(), *flags)
        summary = {"kind": "statement", "start": start, "end": time.monotonic(), "request": request.SerializeToString()}
        if not result.returncode:
            page = convert_statement(list(map(json.loads, result.stdout.splitlines())))
            self.summaries.append(summary | {"pages": [page.SerializeToString()], "error": None, "is_archived": True})
        elif is_final:
            self.cluster.log_event("failed_statement", flags=list(map(str, flags)), error=result.stderr[-1000:])

    def run_rounds(self):
        while not self.stop_event.wait(self.random.uniform(3, 8)):
            if self.cluster.ledger_time_ms and not self.cluster.held_names.intersection(self.cluster.backup_names):
                self.compact_backup(is_final=False)
                for _ in range(3):
                    self.read_statement(self.path, is_final=False)

    def stop_rounds(self):
        self.stop_event.set()
        self.thread.join()

    def read_final_statements(self):
        """Each must succeed, also from a copy of the backup whose log files are pruned."""
        pruned_path = self.path.with_suffix(".pruned")
        self.compact_backup(is_final=True)
        shutil.copytree(self.path, pruned_path)
        result = subprocess.run(
            [TWINLOG, "backup", "prune", "--from", pruned_path, "--before", "10s"], capture_output=True, text=True
        )
        if result.returncode:
            self.cluster.log_event("failed_compaction", error=result.stderr[-1000:])
        for path in [self.path, pruned_path] * 10:
            self.read_statement(path, is_final=True)
