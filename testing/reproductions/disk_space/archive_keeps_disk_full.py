"""The runbook's recovery for a replica that lacks disk space archives that replica, and no trim frees its disk again.

Steps (needs root, for a tmpfs):
1. Append records without keys until the disk of node 1 is full, and node 0 commits alone.
2. Lose the store, and follow docs/runbook.md#lost-witness-store. Its step 4 prescribes `recover --keep-node 0` for a
   replica that "lacks disk space". --control omits that command.
3. Trim the whole log, as docs/runbook.md#full-disk says. Append 40 MB, a fifth of that disk.
4. If the status names an archive, delete it, as the same section says.

Expected: the full disk ends, and the group is paired.
Duration: about 50 s.
"""

import json
import shutil
import sys

from storage_support import StorageCluster
from support import report_result, wait_until

with StorageCluster(settings=["storage.min_free_disk_mb=32", "storage.checkpoint_mb=4"]) as cluster:
    cluster.mount_tmpfs(1, 200)
    cluster.start_cluster(group_count=1)
    for _ in range(220):
        cluster.append_records(0, [{"value": b"v" * 10_000}] * 100)
    assert wait_until(lambda: cluster.get_status()["nodes"][1]["is_disk_full"], 30), "node 1 is not full after 30 s"

    for index in range(3):
        cluster.stop_process(f"witness-{index}")
        shutil.rmtree(cluster.directory / f"witness-{index}")
    for index in range(3):
        cluster.start_witness(index)
    assert wait_until(cluster.count_store_loss_reports, 30), "no lost store is reported after 30 s"
    print(cluster.run_command("cluster", "rebuild-store", "--timeout", "3s", *cluster.store_flags).stderr)
    if "--control" not in sys.argv:
        result = cluster.run_command("cluster", "recover", "--group", 0, "--keep-node", 0, "--accept-data-loss")
        result.check_returncode()
        assert wait_until(lambda: "is_quarantined=true" in cluster.read_log(1), 10), "node 1 archives no replica"

    end_offset = cluster.append_records(0, [{"value": b"last"}])
    generation = json.loads(cluster.run_command("get", "--group", 0, "--json", "key").stdout)["generation"]
    cluster.run_command("trim", "--group", 0, "--before", end_offset, "--generation", generation).check_returncode()
    cluster.wait_until_paired(15)
    cluster.wait_until_files_are_stable()
    for _ in range(40):
        cluster.append_records(0, [{"value": b"v" * 10_000}] * 100)
    status_text = cluster.run_command("cluster", "status").stdout
    print(status_text)
    if "delete-archive" in status_text:
        flags = ["--node", 1, "--group", 0, "--accept-data-loss"]
        cluster.run_command("cluster", "delete-archive", *flags).check_returncode()
    is_paired = cluster.wait_until_paired(15)
    node = cluster.get_status()["nodes"][1]
    data_mib = sum(path.stat().st_size for path in cluster.list_data_files(1)) >> 20

report_result(
    "paired, and no full disk",
    f"paired: {is_paired}; node 1 is full: {node['is_disk_full']}, with {data_mib} MiB of data files and "
    f"stored_bytes={node['stored_bytes']}",
    is_paired and not node["is_disk_full"],
)
