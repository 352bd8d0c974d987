"""After a lost range with unknown keys, `tail`, `read` and an import fail, although they need no lost key.

Steps: put 260,000 keys, and cause a checkpoint. Give node 1 an empty disk, and delete that segment's file on node 0. Trim the
lost range, and append one record. Run the three commands. With --control there are 200,000 keys, so the lost ones are known.
"""

import shutil
import sys
import time

from storage_support import StorageCluster
from support import log_pb2, report_result

KEY_COUNT = 200_000 if "--control" in sys.argv else 260_000

with StorageCluster() as cluster:
    cluster.start_cluster(group_count=1)
    cluster.append_records(0, [{"value": b"v"}])
    cluster.load_keys(0, range(KEY_COUNT), value=b"100")
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()

    cluster.stop_process("node-1")
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.find_segment(0, KEY_COUNT - 1).unlink()
    time.sleep(3)
    cluster.start_node(1)
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the loss"
    offset = cluster.call_with_retries(
        "Append", log_pb2.AppendRequest(group=0, records=[{"key": b"alice", "value": b"1"}])
    ).first_offset
    cluster.trim_log(0, offset)
    cluster.run_command("read", "--group", 0, "--from", offset).check_returncode()

    path = cluster.directory / "restore.jsonl"
    path.write_text('{"key":"00000007","value":"100"}\n')
    commands = [("tail", "--last", 1, "--count", 1), ("read",), ("append", "--records-file", path)]
    results = {command[0]: cluster.run_command(*command, "--group", 0) for command in commands}

failures = {name: result.stderr.strip() for name, result in results.items() if result.returncode}
report_result(
    "tail and read print the intact record, and the import puts a lost key again",
    failures or "all succeed",
    not failures,
)
