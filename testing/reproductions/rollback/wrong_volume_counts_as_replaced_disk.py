# Covered by: other_volume_is_refused_while_the_disk_is_still_attached
"""A node runs on another volume in place of its disk, and acknowledges a payment there that the real disk then hides.

The script runs in its own mount namespace, so it needs root or user namespaces. Each disk is a tmpfs.

Steps, on 2 nodes with 1 group and default settings:
1. Send a payment. Reboot node 0 with another, empty volume at its mount point. --control mounts nothing there.
   With --hidden-disk, it sees only the volume at its mount point, as in a container. --control then mounts its disk.
2. If node 0 runs, wait until the group is paired, kill node 1, and send a payment. Otherwise node 1 takes that payment.
3. Reboot node 0 with its real disk, and start node 1.

Expected: the group resumes by itself with both payments, in generation 1. Duration: about 45 s.
"""

import contextlib
import subprocess
import sys

from rollback_support import IS_CONTROL, FaultCluster, enter_mount_namespace
from support import TWINLOG, report_result, wait_until

IS_DISK_HIDDEN = "--hidden-disk" in sys.argv
CONTROL_MOUNT_NAME = "disk" if IS_DISK_HIDDEN else None


@contextlib.contextmanager
def mount_file_system(name):
    """Mounts the directory name, unless it is None, on the data directory of node 0. Ends with a power cut of that node."""
    if name:
        subprocess.check_call(["mount", "--bind", cluster.directory / name, cluster.directory / "node-0"])
    try:
        yield
    finally:
        cluster.cut_power("node-0")
        if name:
            subprocess.check_call(["umount", cluster.directory / "node-0"])


def create_hiding_wrapper():
    """Returns a program that runs $TWINLOG in a mount namespace without the mounts `disk` and `volume`."""
    path = cluster.directory / "hide-disk"
    command = f'umount "{cluster.directory}/disk" "{cluster.directory}/volume" && exec "$0" "$@"'
    path.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{command}' '{TWINLOG}' \"$@\"\n")
    path.chmod(0o755)
    return path


enter_mount_namespace()
with FaultCluster() as cluster, contextlib.ExitStack() as exit_stack:
    (cluster.directory / "node-0").mkdir()
    for directory in (cluster.directory / "disk", cluster.directory / "volume"):
        directory.mkdir()
        subprocess.check_call(["mount", "-t", "tmpfs", "none", directory])
        exit_stack.callback(subprocess.check_call, ["umount", directory])
    with mount_file_system("disk"):
        cluster.start_led_by_node_0()
        cluster.append_payment(0, 100)
        cluster.wait_for_next_record(0)
    with mount_file_system(CONTROL_MOUNT_NAME if IS_CONTROL else "volume"):
        cluster.binaries = {"node-0": create_hiding_wrapper()} if IS_DISK_HIDDEN else {}
        cluster.start_node(0)
        is_accepted = not wait_until(lambda: cluster.processes["node-0"].poll() is not None, 6)
        if is_accepted:
            assert cluster.wait_until_paired(30), "the group is not paired 30 s after the start on the other volume"
            cluster.stop_process("node-1")
        balance = cluster.append_payment(0 if is_accepted else 1, 100).balances[0]
    with mount_file_system("disk"):
        for node_id in (0, 1) if is_accepted else (0,):
            cluster.start_node(node_id)
        state = cluster.read_balance(0, 30)
        cluster.run_cluster_command("status", check=False)

report_result(
    f"(generation, balance) is (1, {balance})",
    f"node 0 {'runs' if is_accepted else 'exits'} without its disk; on its real disk, (generation, balance) is {state}",
    state == (1, balance),
)
