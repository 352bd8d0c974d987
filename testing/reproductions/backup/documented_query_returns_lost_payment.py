# Smoke test: only DuckDB can run the documented query.
"""The documented query for a key must not return payments that a forced recovery has lost.

SQL evaluates WHERE before window functions, so a clause of the query would see the last series of the key's rows, not that of the group.

Steps:
1. Pay bob on both copies. Kill the follower, pay alice at the leader, and back up that payment from its tail.
2. Lose the disks of the leader's rack, and recover the group from the follower. Pay bob again, and back up.
3. In DuckDB, run the view and the query for alice of docs/backup.md.

Expected: no row, because the current log has no record of alice.
--control also pays alice after the recovery, and expects only that row.
Duration: about 25 s.
"""

import re
import time
from pathlib import Path

import duckdb
from support import IS_CONTROL, LocalCluster, create_stub, get_leader, report_result


def append_payment(key, delta):
    cluster.run_command("append", "--group", 0, "--key", key, "--add", delta)


with LocalCluster(node_count=4) as cluster:
    url = cluster.directory / "backup"
    append_payment("bob", 1)
    assert get_leader(create_stub(cluster.endpoints[0])) == 0, "node 0 does not lead group 0"
    cluster.inject_fault("kill", "--target", "node:1")
    time.sleep(2)
    append_payment("alice", 500)
    cluster.run_command("backup", "run", "--once", "--to", url)
    cluster.inject_fault("wipe", "--target", "rack-a")
    cluster.run_command("local", "heal")
    time.sleep(3)
    print(cluster.run_command("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss"))
    cluster.wait_until_paired()
    append_payment("bob", 1)
    if IS_CONTROL:
        append_payment("alice", 7)
    cluster.run_command("backup", "run", "--once", "--to", url)

    manual = Path("docs/backup.md").read_text()
    duckdb.sql(re.search(r"CREATE VIEW log .*?;", manual, re.S)[0].replace("s3://ledger-backup/payments", str(url)))
    query = re.search(r"SELECT [^;]*key = 'alice'[^;]*", manual)[0]
    deltas = [delta for (delta,) in duckdb.sql(f"SELECT delta FROM ({query})").fetchall()]
    print(query, cluster.run_command("get", "--group", 0, "alice", check=False), sep="\n")

expected_deltas = [7] if IS_CONTROL else []
report_result(f"deltas {expected_deltas}", f"deltas {deltas}", deltas == expected_deltas)
