# Covered by: logged_refusal_has_the_writer_of_its_request
"""A rejection in the backup must have the `writer` of its request, if docs/reference/backup.md promises that column.

1. In a cluster with TLS, deposit 100, and send a payment of 500, which is declined with OVERDRAFT.
2. Back the cluster up, and select the writer of that payment's rows with DuckDB.

Expected: the name of the certificate, as for the deposit. --control sends a payment of 50, which is applied.
"""

import sys
from pathlib import Path

import duckdb
from support import LocalCluster, report_result
from command_support import deposit_money, run_twinlog

is_control = "--control" in sys.argv
table_row = next(line for line in Path("docs/reference/backup.md").read_text().splitlines() if "`writer`" in line)
is_promised = "the append or the rejection" in table_row

cluster = LocalCluster()
cluster.up_arguments.append("--tls")
with cluster:
    deposit_money(cluster, "deposit-1")
    payment = ["transfer", "--from", "alice", "--to", "bob", "--amount", 50 if is_control else 500]
    result = run_twinlog(*payment, "--idempotency-key", "order-1", cluster=cluster)
    assert is_control or "OVERDRAFT" in result.stderr, f"the payment was not declined: {result.stderr}"
    cluster.run_command("backup", "run", "--to", cluster.directory / "backup", "--once")
    query = f"SELECT DISTINCT kind, writer FROM '{cluster.directory}/backup/log/*/*.parquet' WHERE idempotency_key = "
    (_, expected_writer), *_ = duckdb.sql(query + "'deposit-1'").fetchall()
    rows = duckdb.sql(query + "'order-1'").fetchall()

assert expected_writer and rows, f"the deposit has the writer {expected_writer!r}, and the payment has the rows {rows}"
report_result(
    f"the writer {expected_writer!r}", rows, not is_promised or all(writer == expected_writer for _, writer in rows)
)
