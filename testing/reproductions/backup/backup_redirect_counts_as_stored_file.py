# Covered by: redirect_or_page_of_a_proxy_is_no_stored_object
"""One redirect (303) from a proxy counts as a stored file of the backup, so no later snapshot can be restored.

Steps:
1. Start MinIO behind an HTTP proxy, a cluster with 1 group, and `backup run`. Append a payment.
2. The proxy answers the next PUT of a Parquet file with 303 and the URL of its maintenance page, and does not
   forward it. Every other request passes.
3. Append 4 more payments, each after the lag metric shows that the backup has the previous one.
4. Stop the backup, trim the log, and run `backup run --once`.
5. Restore the backup into a new cluster, and get the balance.

Expected: the restored balance is 5.
--control answers that PUT with status 503.
Duration: about 15 s.
"""

import threading
import time

from backup_support import S3_URL, run_backup_command, start_backup_store
from support import IS_CONTROL, TWINLOG, LocalCluster, ProcessCluster, fetch_metrics, report_result, wait_until
from witness_support import HttpProxyHandler

PAGE_PATH, PAGE = "/maintenance.html", b"<html><body>The service is unavailable. Try again later.</body></html>"
is_fault_pending = threading.Event()


class RedirectingHandler(HttpProxyHandler):
    def create_response(self):
        if self.path == PAGE_PATH:
            return (200, {"ETag": '"page-1"'}, PAGE) if self.command == "GET" else (405, {}, b"")
        if self.command == "PUT" and self.path.endswith(".parquet") and is_fault_pending.is_set():
            is_fault_pending.clear()
            return (503, {}, PAGE) if IS_CONTROL else (303, {"Location": PAGE_PATH}, b"")
        return self.forward_request()


def is_backup_complete(unix_time):
    try:
        return time.time() - fetch_metrics(store.get_metrics_address(0))["backup_lag_seconds"] > unix_time + 0.5
    except OSError:
        return False


def append_and_wait_for_backup():
    source.run_command("append", "--group", 0, "--key", "alice", "--add", 1)
    append_time = time.time()
    assert wait_until(lambda: is_backup_complete(append_time), 30), "the backup does not catch up within 30 s"


with ProcessCluster(node_count=0) as store, LocalCluster() as source, LocalCluster() as target:
    variables = start_backup_store(store, RedirectingHandler)
    run_arguments = ["run", "--to", S3_URL, "--dir", source.directory]
    flags = ["--interval", "300ms", "--metrics-address", store.get_metrics_address(0)]
    store.start_process("backup", [TWINLOG, "backup", *run_arguments, *flags], variables)
    time.sleep(1)
    append_and_wait_for_backup()
    is_fault_pending.set()
    for _ in range(4):
        append_and_wait_for_backup()
    assert not is_fault_pending.is_set(), "the backup has sent no PUT of a Parquet file"
    store.stop_process("backup")
    warning_count = (store.directory / "backup.log").read_text().count("WARN")
    trim_output = source.run_command("trim", "--group", 0, "--before", 5).strip()
    last_run = run_backup_command(variables, *run_arguments, "--once")
    print(f"{warning_count} warnings; trim: {trim_output}; --once: {last_run.stdout}{last_run.stderr}")
    restore = run_backup_command(variables, "restore", "--from", S3_URL, "--dir", target.directory)
    outcome = (
        restore.stderr if restore.returncode else target.run_command("get", "--group", 0, "--raw", "alice").strip()
    )

report_result("a restored balance of 5", f"--once exits with {last_run.returncode}; restore: {outcome}", outcome == "5")
