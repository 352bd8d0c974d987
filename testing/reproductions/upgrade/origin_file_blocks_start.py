# Covered by: unwritable_origin_of_the_restart_marker_makes_a_restart_a_reboot
"""A node that has run with 0.5.0 cannot start after its upgrade, if it cannot create a file beside its restart marker.

The script runs in its own mount namespace, so it needs root or user namespaces.

Steps, on 2 nodes with 1 group of release 0.5.0:
1. The marker of node 0 is on a tmpfs of 64 KiB. Another program fills that tmpfs. --control omits that.
2. Restart node 0 with 0.5.0, which works. Then restart it with this release.

Expected: the group is paired again. Duration: about 20 s.
"""

import contextlib
import subprocess

from rollback_support import IS_CONTROL, enter_mount_namespace
from support import TWINLOG, find_binary, report_result
from upgrade_support import MixedCluster

enter_mount_namespace()
with MixedCluster(binary=find_binary("TWINLOG_0_5")) as cluster:
    marker_directory = cluster.marker_directory / "node-0"
    marker_directory.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=64k", "none", marker_directory])
    try:
        cluster.start_cluster(1)
        with contextlib.suppress(OSError):
            (marker_directory / "other").write_bytes(bytes(0 if IS_CONTROL else 1 << 20))
        cluster.terminate_process("node-0")
        cluster.start_node(0)
        assert cluster.wait_until_paired(15), "the group is not paired 15 s after a restart with 0.5.0"
        cluster.terminate_process("node-0")
        cluster.start_node(0, binary=TWINLOG)
        is_paired = cluster.wait_until_paired(15)
        last_line = cluster.read_log("node-0").splitlines()[-1]
    finally:
        cluster.stop_process("node-0")
        subprocess.check_call(["umount", marker_directory])

report_result("the group is paired", "the group is paired" if is_paired else f"node 0: {last_line}", is_paired)
