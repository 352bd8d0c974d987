# Covered by: tail_commits_no_record_that_remains_in_its_socket
"""`tail --cursor` commits records that no reader has read, if the reader of its Unix socket calls shutdown(SHUT_RDWR).

Steps, with default settings and no fault of the cluster:
1. Append 200 records.
2. Run `tail --all --cursor billing --count 200 --json` with one end of a `socketpair` as its standard output.
   The reader takes 5 lines, shuts its end down, waits for the process, and closes its end. --control closes it at once.

Expected: the cursor is at most at offset 5, and the exit status is 1. Duration: about 8 s.
"""

import socket
import time

from command_support import run_json, start_twinlog
from support import IS_CONTROL, LocalCluster, append_with_retries, create_payment, create_stub, report_result

RECORD_COUNT, READ_COUNT = 200, 5

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    stubs = [create_stub(address) for address in cluster.endpoints]
    for _ in range(RECORD_COUNT):
        append_with_retries(stubs, create_payment(0))
    reader, writer = socket.socketpair()
    arguments = ["tail", "--all", "--cursor", "billing", "--count", RECORD_COUNT, "--json"]
    with writer:
        process = start_twinlog(*arguments, cluster=cluster, stdout=writer.fileno())
    try:
        with reader.makefile("rb", buffering=0) as lines:
            assert all(lines.readline() for _ in range(READ_COUNT)), f"the output has fewer than {READ_COUNT} lines"
        time.sleep(2)
        reader.close() if IS_CONTROL else reader.shutdown(socket.SHUT_RDWR)
        exit_status = process.wait(10)
    finally:
        process.kill()
        reader.close()
    cursors = run_json("cursor", "list", cluster=cluster)["cursors"]
    offset = RECORD_COUNT - cursors[0]["lag_records"] if cursors else 0
report_result(
    f"the cursor is at most at offset {READ_COUNT}, and the exit status is 1",
    f"the reader has read {READ_COUNT} records, the cursor is at offset {offset}, and the exit status is {exit_status}",
    offset <= READ_COUNT and exit_status == 1,
)
