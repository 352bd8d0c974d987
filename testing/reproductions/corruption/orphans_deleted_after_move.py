# Covered by: kept_orphaned_file_outlasts_its_group_and_keeps_no_large_file_on_a_full_disk
"""A node deletes the orphaned file with the only intact copy of a lost record once the group has moved to another node.

Usage: orphans_deleted_after_move.py [--control]. The control has no move.

Steps, with default settings, 4 nodes and 1 group:
1. Append 50 records with two copies. Stop node 1, write on node 0, and stop node 0.
2. Move the manifest of node 1 away, and corrupt one block of node 0. Start both.
3. Wait until node 1 logs that it keeps an orphaned file with lost records.
4. Run `cluster move-group 0 --to 3`, and observe the orphaned files for 45 s.

Expected: "Files with entries of a lost range are logged and kept" (docs/reference/corruption.md).
Duration: about 70 s.
"""

import time

from single_group_support import IS_CONTROL, SingleGroupCluster
from support import create_stub, log_pb2, report_result, wait_until

KEY, MARKER = b"key-020", b"VALUE020"


def list_intact_files(*node_ids):
    try:
        paths = [path for node_id in node_ids for path in cluster.get_data_directory(node_id).glob("*.data*")]
        return [path for path in paths if MARKER in path.read_bytes()]
    except FileNotFoundError:
        return list_intact_files(*node_ids)


with SingleGroupCluster(4) as cluster:
    cluster.start_cluster(group_count=1)
    for number in range(50):
        cluster.put_value([0, 1], b"key-%03d" % number, b"VALUE%03d" % number + b"x" * 2000, min_copies=2)
    # The trim causes a checkpoint.
    create_stub(cluster.endpoints[0]).Trim(log_pb2.TrimRequest(group=0, before_offset=1), timeout=10)
    assert wait_until(lambda: list_intact_files(0) and list_intact_files(1), 30), "a node has no checkpoint after 30 s"
    time.sleep(4)
    cluster.stop_process("node-1")
    cluster.put_value([0], b"fence", b"")
    cluster.stop_process("node-0")

    (cluster.get_data_directory(1) / "manifest").rename(cluster.directory / "misplaced-manifest")
    for path in list_intact_files(0):
        path.write_bytes(path.read_bytes().replace(MARKER, b"W" + MARKER[1:]))
    cluster.start_node(0)
    cluster.start_node(1)
    assert wait_until(lambda: cluster.get_key(0, KEY) and cluster.get_status().get("lost_records"), 40), (
        "no range is lost after 40 s"
    )
    assert wait_until(lambda: "keeping an orphaned file" in (cluster.directory / "node-1.log").read_text(), 60), (
        "node 1 has logged no kept file after 60 s"
    )
    if not IS_CONTROL:
        result = cluster.run_cluster_command("move-group", 0, "--to", 3)
        assert result.returncode == 0, f"move-group exited with status {result.returncode}: {result.stderr}"
    wait_until(lambda: not list_intact_files(1), 45, 1)
    file_count, lost_records = len(list_intact_files(*range(4))), cluster.get_status()["lost_records"]
    orphan_count = len(list(cluster.get_data_directory(1).glob("*.orphan")))
    cluster.print_log_lines("are given up|orphaned file")

report_result(
    "an orphaned file keeps the intact record while its range is lost",
    f"{file_count} intact files, {orphan_count} orphaned files, lost records {lost_records}",
    file_count > 0,
)
