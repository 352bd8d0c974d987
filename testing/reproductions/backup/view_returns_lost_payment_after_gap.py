# Smoke test: no Rust test runs the documented view.
"""The documented view of a backup returns a payment that a forced recovery has lost, if the next series starts after it.

Steps, on 4 nodes with 1 group. `storage.checkpoint_mb` only shortens the setup:
1. Add 100 to alice. Kill the follower, and add 3. Run the backup for the first time, so the follower lacks its cursor.
2. Wipe the leader and its holder, and force a recovery, which loses that payment and the cursor.
   --twice then loses a payment of 5 on the other replica in the same way.
3. Append other records, and trim them, as retention would. --control omits the trim. Add 4, and run the backup.
4. Select alice's rows from the view of docs/backup.md.

Expected: the deltas 100 and 4, which explain her balance of 104. Duration: about 25 s.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import duckdb
from support import IS_CONTROL, TWINLOG, LocalCluster, create_stub, find_binary, log_pb2, report_result, wait_until

BINARY = find_binary("TWINLOG_0_5") if "--old-cluster" in sys.argv else TWINLOG
view_statement = re.search(r"CREATE VIEW log .*?;", Path("docs/backup.md").read_text(), re.S)[0]


def add_to_balance(delta):
    return cluster.run_command("append", "--key", "alice", "--add", delta, "--idempotency-key", f"payment-{delta}")


def append_filler(record_count):
    for _ in range(record_count):
        cluster.run_command("append", "--key", "filler", "--value-file", cluster.directory / "value")


def add_without_follower(follower_id, delta):
    cluster.inject_fault("kill", "--target", f"node:{follower_id}")
    assert wait_until(lambda: "protected by a tail" in add_to_balance(delta), 20), f"no tail protects {delta}"


def recover_group(kept_node_id, wiped_node_ids):
    for node_id in wiped_node_ids:
        cluster.inject_fault("wipe", "--target", f"node:{node_id}")
    cluster.run_command("local", "heal")
    recovery = ["cluster", "recover", "--group", 0, "--keep-node", kept_node_id, "--accept-data-loss"]
    command = [BINARY, *map(str, recovery), "--dir", cluster.directory]
    assert wait_until(lambda: subprocess.call(command) == 0, 40, 2), "the recovery failed"
    cluster.wait_until_paired()


with LocalCluster(4, 1, ["storage.checkpoint_mb=2"], binary=BINARY) as cluster:
    backup_directory = cluster.directory / "backup"
    (cluster.directory / "value").write_bytes(os.urandom(1 << 20))
    add_to_balance(100)
    append_filler(5)
    add_without_follower(1, 3)
    cluster.run_command("backup", "run", "--to", backup_directory, "--once")
    recover_group(1, (0, 2))
    if "--twice" in sys.argv:
        append_filler(1)
        add_without_follower(0, 5)
        recover_group(0, (1, 2, 3))
    append_filler(8)
    if not IS_CONTROL:
        stub = create_stub(cluster.endpoints[0 if "--twice" in sys.argv else 1])
        state = stub.ListCursors(log_pb2.ListCursorsRequest(group=0), timeout=5)
        request = log_pb2.TrimRequest(group=0, before_offset=state.end_offset, generation=state.header.generation)
        stub.Trim(request, timeout=5)
    append_filler(5)
    time.sleep(40 if "--twice" in sys.argv else 12)  # Compaction removes the trimmed entries from the disk.
    add_to_balance(4)
    balance = int(cluster.run_command("get", "alice"))
    assert balance == 104, f"alice has {balance}, expected 104"
    cluster.run_command("backup", "run", "--to", backup_directory, "--once")
    duckdb.sql(view_statement.replace("s3://ledger-backup/payments", str(backup_directory)))
    rows = duckdb.sql("SELECT delta FROM log WHERE key = 'alice' ORDER BY record_offset").fetchall()
    deltas = [delta for (delta,) in rows]

report_result("the deltas [100, 4]", f"the deltas {deltas}", deltas == [100, 4])
