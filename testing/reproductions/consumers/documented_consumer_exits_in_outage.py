"""The Python consumer of docs/reference/consumers.md must wait through an outage of one group, and continue the others.

1. Run the first Python block of that document against four nodes and eight groups.
2. Append to group 0, and kill both of its replicas before the next commit of the cursor.
3. Append to an available group every 0.25 s for 12 s.

Expected: the consumer still runs, and has processed the last of those records. --control kills no node.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

from support import LocalCluster, report_result, wait_until
from command_support import run_twinlog, stop_replicas_of_group_zero

PROLOGUE = """
import logging, sys, time
from twinlog_client import *
client = Client.connect(sys.argv[1:])
def process_records(records):
    for record in records:
        print(record.value.decode(), flush=True)
"""
document = Path("docs/reference/consumers.md").read_text()
program = PROLOGUE + re.search(r"```python\n(.*?)```", document, re.DOTALL)[1]

with LocalCluster(node_count=4, group_count=8) as cluster:
    output_path, error_path = cluster.directory / "consumer.out", cluster.directory / "consumer.err"
    with output_path.open("w") as output_file, error_path.open("w") as error_file:
        consumer = subprocess.Popen(
            [sys.executable, "-c", program, *cluster.endpoints], stdout=output_file, stderr=error_file
        )
    try:
        time.sleep(1.5)
        # The first record starts a commit interval, so the position after the second one is not committed yet.
        for value in ("first", "second"):
            cluster.run_command("append", "--group", 0, value)
            assert wait_until(lambda: value in output_path.read_text(), 20, 0.01), (
                f"the consumer lacks the record {value}"
            )
        if "--control" not in sys.argv:
            stop_replicas_of_group_zero(cluster)
        available_group = next(
            group
            for group in range(7, 0, -1)
            if run_twinlog("append", "--group", group, "--timeout", "2s", "probe", cluster=cluster).returncode == 0
        )
        deadline, record_count = time.monotonic() + 12, 0
        while time.monotonic() < deadline:
            record_count += 1
            cluster.run_command("append", "--group", available_group, f"payment-{record_count}")
            time.sleep(0.25)
        wait_until(lambda: consumer.poll() is not None or f"payment-{record_count}\n" in output_path.read_text(), 20)
        exit_status, processed_count = consumer.poll(), output_path.read_text().count("payment-")
    finally:
        consumer.kill()
        consumer.wait()
    last_error = "".join(error_path.read_text().splitlines()[-1:])[:140]

report_result(
    f"a running consumer that has processed {record_count} records of group {available_group}",
    f"exit status {exit_status}, {processed_count} of {record_count} records; {last_error}",
    exit_status is None and processed_count == record_count,
)
