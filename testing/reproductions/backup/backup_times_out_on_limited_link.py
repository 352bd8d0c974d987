# Covered by: read_fails_only_if_it_makes_no_progress
"""On a link below 4 MB/s, the 8 concurrent reads of large files all time out, so an intact backup cannot be restored.

Steps:
1. Start MinIO behind a proxy, and a cluster with 1 group. Back up 8 files of about 7 MB, each with --once.
2. Limit all responses of the proxy together to 1.3 MB/s, which transfers the whole backup in under 50 s.
3. Run `backup verify`, whose check is also the first step of a restore.

Expected: the command succeeds.
--control sets no limit.
Duration: about 60 s.
"""

import os
import threading
import time

from backup_support import S3_URL, run_backup_command, start_backup_store
from support import IS_CONTROL, LocalCluster, ProcessCluster, append_with_retries, create_stub, log_pb2, report_result
from witness_support import HttpProxyHandler

LINK_BYTES_PER_S, STEP_BYTES = 1_300_000, 32 << 10
is_link_limited, link_lock, link_state = threading.Event(), threading.Lock(), {"idle_time": 0}


class LimitedWriter:
    """Shares LINK_BYTES_PER_S equally among all instances."""

    def __init__(self, output):
        self.output = output

    def __getattr__(self, name):
        return getattr(self.output, name)

    def write(self, data):
        for start in range(0, len(data), STEP_BYTES):
            step = data[start : start + STEP_BYTES]
            if is_link_limited.is_set():
                with link_lock:
                    send_time = max(link_state["idle_time"], time.monotonic()) + len(step) / LINK_BYTES_PER_S
                    link_state["idle_time"] = send_time
                time.sleep(max(0, send_time - time.monotonic()))
            self.output.write(step)


class LimitedHandler(HttpProxyHandler):
    def setup(self):
        super().setup()
        self.wfile = LimitedWriter(self.wfile)


with ProcessCluster(node_count=0) as store, LocalCluster() as cluster:
    variables = start_backup_store(store, LimitedHandler)
    stubs = [create_stub(address) for address in cluster.endpoints]
    for _ in range(8):
        for _ in range(14):
            records = [log_pb2.NewRecord(value=os.urandom(50_000)) for _ in range(10)]
            append_with_retries(stubs, log_pb2.AppendRequest(group=0, records=records))
        run_backup_command(variables, "run", "--once", "--to", S3_URL, "--dir", cluster.directory).check_returncode()
    print(run_backup_command(variables, "verify", "--from", S3_URL).stdout)
    if not IS_CONTROL:
        is_link_limited.set()
    start_time = time.monotonic()
    result = run_backup_command(variables, "verify", "--from", S3_URL)
    outcome = f"exit status {result.returncode} after {time.monotonic() - start_time:.0f} s: {result.stderr}"

report_result("exit status 0", outcome, result.returncode == 0)
