# Covered by: other_users_cannot_read_a_backup
"""`backup run` creates a directory and files that every local user can read. A node gives its data the modes 0700 and 0600.

Steps:
1. With the umask 022, which the systemd unit also has, append a payment and back up to a directory that does not exist.
   --control uses the umask 077.
2. List the Parquet files that other users can read through the created directories.

Expected: none. Duration: about 5 s.
"""

import os

from command_support import run_json
from support import IS_CONTROL, LocalCluster, report_result

os.umask(0o077 if IS_CONTROL else 0o022)
with LocalCluster(2, 1) as cluster:
    url = cluster.directory / "backup"
    run_json("append", "--group", 0, "--key", "alice", "--add", 100, cluster=cluster)
    run_json("backup", "run", "--to", url, "--once", cluster=cluster)

    def is_world_readable(path):
        directories = [parent for parent in path.parents if parent.is_relative_to(url)]
        return path.stat().st_mode & 0o004 and all(directory.stat().st_mode & 0o001 for directory in directories)

    paths = list(url.rglob("*.parquet"))
    assert paths, f"{url} has no Parquet file"
    readable_count = sum(bool(is_world_readable(path)) for path in paths)
    node_mode = os.stat(cluster.get_process(0)["data_dir"]).st_mode & 0o777
    modes = f"directory {url.stat().st_mode & 0o777:o}, file {paths[0].stat().st_mode & 0o777:o}, node {node_mode:o}"
report_result(
    "0 world-readable files", f"{readable_count} of {len(paths)} world-readable files: {modes}", not readable_count
)
