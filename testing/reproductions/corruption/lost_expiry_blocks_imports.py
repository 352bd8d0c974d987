# Covered by: lost_expiry_without_a_key_index_refuses_the_late_retry_and_serves_new_producers
"""After a lost range with unknown keys and a producer's expiry, every import into the group is refused.

Steps: let one producer expire, put 260,000 keys, and cause a checkpoint. Give node 1 an empty disk, and delete that segment's
file on node 0. Run `twinlog append` with a value, and then with --records-file. With --control no producer expires.
"""

import shutil
import sys
import time

from storage_support import StorageCluster
from support import report_result

KEY_COUNT = 260_000

with StorageCluster() as cluster:
    cluster.node_flags += ["--set", "shard.max_producers_per_group=2"]
    cluster.start_cluster(group_count=1)
    cluster.append_records(0, [{"value": b"v"}])
    for _ in range(1 if "--control" in sys.argv else 3):
        cluster.run_command("append", "--group", 0, "value").check_returncode()
    cluster.load_keys(0, range(KEY_COUNT), value=b"100")
    cluster.trim_log(0, 1)  # A trim starts a checkpoint.
    cluster.wait_until_files_are_stable()

    cluster.stop_process("node-1")
    shutil.rmtree(cluster.get_data_directory(1))
    cluster.find_segment(0, KEY_COUNT - 1).unlink()
    time.sleep(3)
    cluster.start_node(1)
    assert cluster.wait_until_paired(60), "the group is not paired 60 s after the loss"
    cluster.run_command("append", "--group", 0, "--key", "00000006", "100").check_returncode()
    path = cluster.directory / "restore.jsonl"
    path.write_text('{"key":"00000007","value":"100"}\n')
    results = [cluster.run_command("append", "--group", 0, "--records-file", path) for _ in range(2)]

failures = [result.stderr.strip() for result in results if result.returncode]
report_result("the import puts a lost key again", failures or "it succeeds", not failures)
