# Covered by: periodic_base_with_lost_records_does_not_block_a_single_run
"""A lost range that the backup has copied completely blocks every later base, and then every `backup run --once`.

Steps. The group is on nodes 0 and 1:
1. Append 101 records, and back them up. Cause a checkpoint, corrupt it on node 0, and replace node 1.
2. Write the lost keys again. `backup run --once` succeeds, because the backup lacks no entry.
3. Run a continuous backup beside appends until a periodic base is due, and stop it.
4. Trim the group to its end, append a record, and run `backup run --once`.

Expected: exit status 0, because the backup can restore every record. Duration: about 45 s. --control corrupts nothing.
"""

import json
import sys
import time

from storage_support import StorageCluster
from support import TWINLOG, get_leader, report_result, wait_until

IS_CONTROL = "--control" in sys.argv


def create_records(prefix):
    return [{"key": b"key-%03d" % index, "value": b"%s-%03d" % (prefix, index)} for index in range(100)]


with StorageCluster(node_count=4) as cluster:
    url = cluster.directory / "backup"
    cluster.start_cluster(group_count=1)
    assert get_leader(cluster.stubs[0]) == 0, "node 0 does not lead group 0"
    cluster.append_records(0, [{"key": b"first", "value": b"first"}])
    cluster.append_records(0, create_records(b"settlement"))
    cluster.run_command("backup", "run", "--once", "--to", url).check_returncode()
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()
    cluster.run_command("backup", "run", "--once", "--to", url).check_returncode()
    cluster.stop_process("node-1")
    for path in cluster.list_data_files(0):
        if not IS_CONTROL and (position := path.read_bytes().find(b"settlement-050")) >= 0:
            with open(path, "r+b") as data_file:
                data_file.seek(position)
                data_file.write(b"S")
    cluster.run_command("cluster", "move-group", 0, "--to", 3, *cluster.store_flags).check_returncode()
    if not IS_CONTROL:
        assert wait_until(lambda: "LOST OFFSETS" in cluster.run_command("cluster", "status").stdout, 30), (
            "no lost range"
        )
    cluster.append_records(0, create_records(b"rewritten"))
    cluster.run_command("backup", "run", "--once", "--to", url).check_returncode()

    command = [TWINLOG, "backup", "run", "--to", url, "--interval", "300ms", "--base-interval", "2s"]
    cluster.start_process("backup", command, {"TWINLOG_ENDPOINTS": ",".join(cluster.endpoints)})
    for _ in range(20):
        end_offset = cluster.append_records(0, [{"key": b"last", "value": b"last"}])
        time.sleep(0.2)
    time.sleep(2)
    cluster.stop_process("backup")

    cluster.trim_log(0, end_offset)
    cluster.wait_until_files_are_stable()
    cluster.append_records(0, [{"key": b"last", "value": b"last"}])
    result = cluster.run_command("backup", "run", "--once", "--timeout", "15s", "--to", url)
    summary = json.loads(cluster.run_command("backup", "verify", "--from", url, "--json").stdout)
    assert summary["record_count"] == end_offset + 1, f"the backup lacks records: {summary}"

report_result("exit status 0", f"exit status {result.returncode} {result.stderr}", result.returncode == 0)
