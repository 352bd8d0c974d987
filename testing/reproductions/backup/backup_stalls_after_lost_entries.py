# Covered by: backup_continues_after_a_trim_past_lost_records_and_reports_their_keys
"""A backup whose next entries are lost on both copies does not continue after a trim past them.

Steps. The group is on nodes 0 and 1:
1. Back up one record. Append 100 more, cause a checkpoint, corrupt it on node 0, and replace node 1.
2. The backup must fail. Write the lost keys again, delete the backup's cursor, and trim past the loss.
3. Back up again, and restore into a new cluster. That needs --allow-lost-keys, since an idempotency key stays lost.

Expected: the restored cluster has the latest value of all 101 keys. Duration: about 55 s. --control corrupts nothing.
"""

import json
import sys
import tempfile

from restore_support import create_run
from storage_support import StorageCluster
from support import get_leader, report_result, wait_until

IS_CONTROL = "--control" in sys.argv


def create_records(prefix):
    return [{"key": b"key-%03d" % index, "value": b"%s-%03d" % (prefix, index)} for index in range(100)]


with tempfile.TemporaryDirectory() as url, StorageCluster(node_count=4) as cluster:
    cluster.start_cluster(group_count=1)
    assert get_leader(cluster.stubs[0]) == 0, "node 0 does not lead group 0"
    cluster.append_records(0, [{"key": b"first", "value": b"rewritten-first"}])
    cluster.run_command("backup", "run", "--once", "--to", url).check_returncode()
    cluster.append_records(0, create_records(b"settlement"))
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()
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
        result = cluster.run_command("backup", "run", "--once", "--timeout", "3s", "--to", url)
        assert result.returncode != 0, "the backup has succeeded without the lost entries"
        # The corrupt block also had the first record.
        cluster.append_records(0, [{"key": b"first", "value": b"rewritten-first"}])

    cluster.append_records(0, create_records(b"rewritten"))
    with open(f"{url}/backup.json") as descriptor_file:
        cursor = "backup-" + json.load(descriptor_file)["backup_id"]
    cluster.run_command("cursor", "delete", cursor, "--holding").check_returncode()
    cluster.trim_log(0, 101)
    result = cluster.run_command("backup", "run", "--once", "--timeout", "40s", "--to", url)
    outcome = result.stderr
    if result.returncode == 0:
        with create_run(2, 2, group_count=1) as target:
            if not IS_CONTROL:
                refusal = target.run_command(f"backup restore --from {url}")
                assert refusal.returncode != 0 and "--allow-lost-keys" in refusal.stderr, refusal
            target.run_json_command(f"backup restore --from {url}{'' if IS_CONTROL else ' --allow-lost-keys'}")
            outcome = f"{target.run_command('scan --group 0').stdout.count('rewritten-')} keys"

report_result("101 keys", outcome, outcome == "101 keys")
