# Covered by: verification_skips_the_files_of_a_concurrent_prune
"""`backup verify` reports an intact backup as corrupt if a `prune` runs meanwhile.

Steps:
1. Back up 80 appends in as many files, with periodic bases.
2. Start `backup verify`, and pause it at its first data file, as a backup that takes hours to read would.
3. Run `backup prune`, and resume the check.

Expected: exit status 0, as in the next `verify`. Duration: about 15 s. --control prunes before the check starts.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

from storage_support import StorageCluster
from support import TWINLOG, report_result, wait_until

IS_CONTROL = "--control" in sys.argv


def has_open_first_file(process_id, maximum_number):
    """Returns whether the process has opened a log file whose number is from 2 to maximum_number."""
    with contextlib.suppress(OSError):
        paths = [path.readlink() for path in Path(f"/proc/{process_id}/fd").iterdir()]
        numbers = [int(path.stem) for path in paths if path.suffix == ".parquet" and "log" in path.parts]
        return any(2 <= number <= maximum_number for number in numbers)


with StorageCluster(settings=["storage.small_files=true"]) as cluster:
    url = cluster.directory / "backup"
    cluster.start_cluster(group_count=1)
    command = [TWINLOG, "backup", "run", "--to", url, "--interval", "100ms", "--base-interval", "2s"]
    cluster.start_process("backup", command, {"TWINLOG_ENDPOINTS": ",".join(cluster.endpoints)})
    for _ in range(80):
        cluster.append_records(0, [{"key": b"document", "value": os.urandom(200_000)}])
        time.sleep(0.1)
    cluster.stop_process("backup")
    prune_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    prune_arguments = ("backup", "prune", "--from", url, "--before", prune_time)

    def start_paused_check():
        cluster.stop_process("verify")
        (cluster.directory / "verify.log").unlink(missing_ok=True)
        cluster.start_process("verify", [TWINLOG, "backup", "verify", "--from", url], {})
        process = cluster.processes["verify"]
        while process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.002)
            if has_open_first_file(process.pid, 8):
                return True
            process.send_signal(signal.SIGCONT)
            time.sleep(0.0002)

    if IS_CONTROL:
        cluster.run_command(*prune_arguments).check_returncode()
        cluster.start_process("verify", [TWINLOG, "backup", "verify", "--from", url], {})
    else:
        assert wait_until(start_paused_check, 60), "no check was paused at its first files within 60 s"
        cluster.run_command(*prune_arguments).check_returncode()
        cluster.processes["verify"].send_signal(signal.SIGCONT)
    exit_status = cluster.processes["verify"].wait(60)
    output = (cluster.directory / "verify.log").read_text()
    cluster.run_command("backup", "verify", "--from", url).check_returncode()

report_result("exit status 0", f"exit status {exit_status}: {output[:200]}", exit_status == 0)
