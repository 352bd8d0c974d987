# Smoke test: no Rust test has a bucket with versioning.
"""In a versioned bucket, `backup prune` reports deleted files, but all their bytes stay stored and readable.

Steps:
1. Start MinIO, and enable versioning on the bucket. --control leaves it off.
2. Back up a record, overwrite and trim it, and continue the backup with --base-interval 100ms.
3. Run `backup prune`, and list all versions below the backup's prefix.

Expected: no version of a pruned Parquet file remains, or the command's output mentions versions.
Duration: about 20 s.
"""

import json
import time

from backup_support import BUCKET, S3_URL, run_backup_command, start_backup_store
from support import IS_CONTROL, LocalCluster, ProcessCluster, report_result
from minio import Minio
from minio.versioningconfig import VersioningConfig

with ProcessCluster(node_count=0) as store, LocalCluster() as cluster:
    variables = start_backup_store(store)
    client = Minio(f"{store.host}:{store.MINIO_PORT}", "test-user", "test-password", secure=False)
    if not IS_CONTROL:
        client.set_bucket_versioning(BUCKET, VersioningConfig("Enabled"))
    run_arguments = ["run", "--once", "--to", S3_URL, "--dir", cluster.directory, "--base-interval", "100ms"]
    for offset in range(5):
        cluster.run_command("append", "--group", 0, "--key", "alice", "--add", 1)
        run_backup_command(variables, *run_arguments).check_returncode()
        cluster.run_command("trim", "--group", 0, "--before", offset + 1)
        time.sleep(1.5)
    run_backup_command(variables, *run_arguments).check_returncode()
    summary = json.loads(run_backup_command(variables, "verify", "--from", S3_URL, "--json").stdout)
    end_ms = summary["restorable_times"][-1]["end"]
    end_time = time.strftime(f"%Y-%m-%dT%H:%M:%S.{end_ms % 1000:03}Z", time.gmtime(end_ms // 1000))
    result = run_backup_command(variables, "prune", "--from", S3_URL, "--before", end_time)
    output = result.stdout + result.stderr
    assert "deleted 0 files" not in output, "prune has found no file to delete"
    versions = list(client.list_objects(BUCKET, "backup/", recursive=True, include_version=True))
    names = {entry.object_name for entry in client.list_objects(BUCKET, "backup/", recursive=True)}
    kept_count = sum(entry.object_name not in names and not entry.is_delete_marker for entry in versions)
    head_count = sum(entry.object_name.endswith("head.json") for entry in versions)

report_result(
    "no version of a pruned file, or a message about versions",
    f"{output}; {kept_count} pruned files are still stored; {head_count} versions of 2 heads",
    result.returncode == 0 and (kept_count > 0) == ("version" in output),
)
