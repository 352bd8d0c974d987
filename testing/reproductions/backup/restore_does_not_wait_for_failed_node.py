# Covered by: restore_waits_for_a_node_that_is_down_at_its_start
"""A restore fails at once if a node is down at its start, although `--timeout` is 5 minutes.

1. Back up a cluster. Create a new one, and kill one of its nodes.
2. Start the restore, and restart the node 5 s later.

Expected: the restore waits for the node, and succeeds. --control kills no node.
"""

import subprocess
import sys
import time

from backup_support import BackupCluster, create_restore_target
from support import TWINLOG, log_pb2, report_result

with BackupCluster() as source, create_restore_target(1) as target:
    url = source.directory / "backup"
    source.append_records(0, [log_pb2.NewRecord(value=b"payment")])
    source.run_backup_once(url)
    if "--control" not in sys.argv:
        target.inject_fault("kill", "--target", "node:1")
    command = [TWINLOG, "backup", "restore", "--from", url, "--timeout", "5min", "--dir", target.directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        time.sleep(5)
        target.run_command("local", "heal")
        error_text = process.communicate(timeout=100)[1]
    report_result("exit status 0", f"exit status {process.returncode}: {error_text[-200:]}", process.returncode == 0)
