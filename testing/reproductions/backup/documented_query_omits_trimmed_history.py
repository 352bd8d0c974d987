# Smoke test: only DuckDB can run the documented query.
"""After a forced recovery, the documented query of a backup must still return the payments that retention has trimmed.

1. Add 100 and 20 to alice, append 80 MiB of other records, back them up, and trim them from the cluster.
2. Kill the follower, add 3 and back it up. Wipe the leader and its holder, and force a recovery, which loses that payment.
3. Add 4, and back it up. Select alice's rows from the view of docs/backup.md.

Expected: the deltas 100, 20 and 4, which explain her balance of 124. --control leaves out the trim.
"""

import os
import re
import sys
import time
from pathlib import Path

import duckdb
from support import LocalCluster, report_result, wait_until
from command_support import run_twinlog

FILLER_COUNT = 80  # Of 1 MiB each, which exceeds storage.checkpoint_mb.

view_statement = re.search(r"CREATE VIEW log .*?;", Path("docs/backup.md").read_text(), re.S)[0]

with LocalCluster(node_count=4, group_count=1) as cluster:
    backup_directory = cluster.directory / "backup"

    def add_to_balance(delta):
        return cluster.run_command("append", "--key", "alice", "--add", delta, "--idempotency-key", f"payment-{delta}")

    def run_backup():
        cluster.run_command("backup", "run", "--to", backup_directory, "--once")

    add_to_balance(100)
    add_to_balance(20)
    (cluster.directory / "value").write_bytes(os.urandom(1 << 20))
    for _ in range(FILLER_COUNT):
        cluster.run_command("append", "--key", "filler", "--value-file", cluster.directory / "value")
    run_backup()
    if "--control" not in sys.argv:
        cluster.run_command("trim", "--group", 0, "--before", 2 + FILLER_COUNT)
        time.sleep(15)  # Compaction removes the trimmed entries from the disk.
    cluster.inject_fault("kill", "--target", "node:1")
    assert wait_until(lambda: "protected by a tail" in add_to_balance(3), 20), "no tail protects the payment of 3"
    run_backup()
    for node_id in (0, 2):
        cluster.inject_fault("wipe", "--target", f"node:{node_id}")
    cluster.run_command("local", "heal")
    recovery = ["cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss"]
    assert wait_until(lambda: run_twinlog(*recovery, cluster=cluster).returncode == 0, 40, 2), "the recovery failed"
    cluster.wait_until_paired()
    add_to_balance(4)
    balance = int(cluster.run_command("get", "alice"))
    assert balance == 124, f"alice has {balance}, expected 124"
    run_backup()
    duckdb.sql(f"CREATE VIEW all_rows AS FROM '{backup_directory}/log/*/*.parquet'")
    duckdb.sql(view_statement.replace("s3://ledger-backup/payments", str(backup_directory)))
    deltas, unfiltered_deltas = (
        [
            delta
            for (delta,) in duckdb.sql(
                f"SELECT delta FROM {view} WHERE key = 'alice' ORDER BY record_offset, series"
            ).fetchall()
        ]
        for view in ("log", "all_rows")
    )

report_result("the deltas [100, 20, 4]", f"{deltas}, and in all series {unfiltered_deltas}", deltas == [100, 20, 4])
