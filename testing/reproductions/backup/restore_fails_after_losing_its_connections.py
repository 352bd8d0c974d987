# Smoke test: no Rust test restarts a node at the end of a restore.
"""`backup restore` waits until its timeout and fails, although it is complete, if it loses its connections at its end.

Steps, on 2 nodes with default settings and one group:
1. Restore a backup. When the command has printed its summary, pause the witness for 1 s, which only widens the window.
2. Meanwhile kill the group's leader, and start it again. --control omits that.

Expected: the restore exits with 0. Duration: about 30 s.
"""

import signal
import subprocess
import time

from backup_support import BackupCluster
from support import IS_CONTROL, TWINLOG, ProcessCluster, report_result


def signal_witnesses(signal_number):
    for index in range(3):
        target.processes[f"witness-{index}"].send_signal(signal_number)


with BackupCluster() as source, ProcessCluster(2) as target:
    url = source.directory / "backup"
    source.append_records(0, [{"key": b"alice", "value": b"100"}])
    source.run_backup_once(url)
    target.start_cluster(1, ["--for-restore"])
    leader_id = next(node_id for node_id in range(2) if target.get_metrics(node_id)['led_groups{state="paired"}'])
    flags = ["--from", url, "--timeout", "20s", "--endpoints", ",".join(target.endpoints)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([TWINLOG, "backup", "restore", *flags], **options) as process:
        assert any(line.startswith("restored") for line in process.stdout), "the restore has printed no summary"
        signal_witnesses(signal.SIGSTOP)
        time.sleep(0.5)
        if not IS_CONTROL:
            target.stop_process(f"node-{leader_id}")
            target.start_node(leader_id)
        time.sleep(0.5)
        signal_witnesses(signal.SIGCONT)
        output = process.stdout.read()
    assert "UNFINISHED RESTORE" not in target.run_command("cluster", "status").stdout

report_result("exit status 0", f"exit status {process.returncode}: {output[-400:]}", process.returncode == 0)
