"""Consumers must deliver each record once and in order while nodes fail.

Steps, under a load of transfers on 6 nodes:
1. Run `tail --all`, `tail --all --two-copies`, a `Consume` stream, and a `tail --cursor` that is killed after each fault.
2. Cut the racks, kill, pause, reboot and wipe nodes, and move groups. --control injects no fault.

Expected: each output equals the final logs. Only the killed consumer repeats records. Duration: about 45 s.
"""

import json
import random
import subprocess
import sys
import threading
import time

from restore_support import create_run
from support import TWINLOG, grpc, log_pb2, report_result, wait_until
from transfers_support import GROUP_COUNT, NODE_COUNT

FAULTS = [
    "local fault cut --from rack-a --to rack-b",
    "local fault kill --target node:0",
    "cluster move-group 0 --to 4",
    "local fault pause --target node:2",
    "cluster move-group 1 --to 0",
    "local fault cut --from rack-a --to rack-b --one-way",
    "local fault wipe --target node:4",
    "local fault kill --reboot --target nodes",
]
FROM_START = ["--last", "1000000000"]
TAIL_FLAGS = {"plain": FROM_START, "two-copies": [*FROM_START, "--two-copies"], "cursor": ["--cursor", "billing"]}


def start_tail(name):
    with open(run.cluster.directory / f"{name}.{len(run.processes):03}.jsonl", "w") as output_file:
        command = [TWINLOG, "tail", "--all", "--json", *TAIL_FLAGS[name], "--dir", run.cluster.directory]
        run.processes.append(subprocess.Popen(command, stdout=output_file))
    return run.processes[-1]


def read_tail_rows(name):
    texts = [path.read_text() for path in sorted(run.cluster.directory.glob(f"{name}.*.jsonl"))]
    records = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
    rows = [(record["group"], record["offset"], record["timestamp"]) for record in records]
    return list(dict.fromkeys(rows)) if name == "cursor" else rows


def consume_stream():
    """Follows docs/reference/consumers.md, and reconnects at least every 3 s."""
    positions = {}
    while True:
        try:
            request = log_pb2.ConsumeRequest(positions=positions.values())
            for reply in random.choice(run.stubs).Consume(request, timeout=3):
                for page in reply.pages:
                    group, generation = page.header.group, page.header.generation
                    stream_rows.extend((group, record.offset, record.timestamp) for record in page.records)
                    positions[group] = {"group": group, "offset": page.next_offset, "generation": generation}
        except grpc.RpcError:
            time.sleep(0.05)


def list_wrong_outputs():
    outputs = {"stream": list(stream_rows)} | {name: read_tail_rows(name) for name in TAIL_FLAGS}
    records = [(group, record) for group in range(GROUP_COUNT) for record in run.read_log(group)]
    expected_rows = [(group, record.offset, record.timestamp) for group, record in records]
    return [name for name, rows in outputs.items() if sorted(rows, key=lambda row: row[0]) != expected_rows]


stream_rows = []
with create_run(NODE_COUNT, 1) as run:
    with run.apply_load():
        threading.Thread(target=consume_stream, daemon=True).start()
        *_, cursor_tail = map(start_tail, TAIL_FLAGS)
        for fault in [] if "--control" in sys.argv else FAULTS:
            run.run_step(fault, 1.5)
            cursor_tail.kill()
            run.run_step("local heal")
            cursor_tail = start_tail("cursor")
            run.cluster.wait_until_paired()
    run.capture_long_holds()
    assert wait_until(run.is_settled, 60), "holds or credits stay open"
    wait_until(lambda: not list_wrong_outputs(), 30)
    wrong_outputs = list_wrong_outputs()
    run.run_step("cursor list")
report_result("no wrong output", f"{len(stream_rows)} records, wrong outputs: {wrong_outputs}", not wrong_outputs)
