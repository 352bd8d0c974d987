# Covered by: store_never_changes_a_directory_that_has_replaced_its_own
"""A backup that starts before its volume is mounted writes a file of a second backup into the real one.

Steps. A rename of the directory has the effect of the mount:
1. Back up 10 payments to a directory with --once, and trim the log.
2. Unmount the volume, and start `backup run` with the same path, as a service does after a reboot.
3. If that process has created a backup, mount the volume while it reads the base of the group. A pause of the
   nodes for about 3 s extends this read, which takes seconds for a large group.
4. Stop the process, and restore the real backup into a new cluster.

Expected: the restored balance is 10.
--control mounts the volume before the start of the process.
Duration: about 15 s.
"""

import os
import signal
import subprocess
import time

from backup_support import run_backup_command
from support import IS_CONTROL, TWINLOG, LocalCluster, report_result, wait_until

INTERVAL_S = 3


def signal_nodes(signal_number):
    for node_id in range(2):
        os.kill(source.get_process(node_id)["pid"], signal_number)


def mount_volume():
    mount_point.rename(source.directory / "hidden")
    volume.rename(mount_point)


with LocalCluster() as source, LocalCluster() as target:
    mount_point, volume = source.directory / "mnt", source.directory / "volume"
    url = mount_point / "payments"
    for _ in range(10):
        source.run_command("append", "--group", 0, "--key", "alice", "--add", 1)
    source.run_command("backup", "run", "--once", "--to", url)
    source.run_command("trim", "--group", 0, "--before", 10)
    source.run_command("backup", "run", "--once", "--to", url)
    run_backup_command({}, "verify", "--from", url).check_returncode()
    time.sleep(5)  # The trim starts a checkpoint.

    mount_point.rename(volume)
    mount_point.mkdir()
    if IS_CONTROL:
        mount_volume()
    command = [TWINLOG, "backup", "run", "--to", url, "--dir", source.directory, "--interval", f"{INTERVAL_S}s"]
    process, start_time = subprocess.Popen(command), time.monotonic()
    try:
        wait_until(lambda: (url / "log/0000/000000000001.parquet").exists(), 2, 0.01)
        time.sleep(0.5)
        signal_nodes(signal.SIGSTOP)
        time.sleep(max(0, start_time + INTERVAL_S + 0.7 - time.monotonic()))
        if not IS_CONTROL:
            mount_volume()
        signal_nodes(signal.SIGCONT)
        time.sleep(4)
    finally:
        signal_nodes(signal.SIGCONT)
        process.kill()
        process.wait()
    print(source.run_command("cursor", "list"))
    restore = run_backup_command({}, "restore", "--from", url, "--dir", target.directory)
    outcome = (
        restore.stderr if restore.returncode else target.run_command("get", "--group", 0, "--raw", "alice").strip()
    )

report_result("a restored balance of 10", outcome, outcome == "10")
