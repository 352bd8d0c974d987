# Covered by: lines_before_the_first_marker_are_one_append_or_an_error
"""A hand-written input marks the last line of each transfer with "last_in_append":true, as docs/reference/cli.md describes.

The file's first transfer has a record of 600 kB. With --control another append comes before that transfer.
"""

import sys

from clients_support import finish_command, format_lines, read_records, start_import
from support import LocalCluster, report_result

PREFIX = [{"key": "opening", "value": "0", "last_in_append": True}] if "--control" in sys.argv else []
DEBIT, CREDIT = {"key": "alice", "value": "70"}, {"key": "bob", "value": "30", "last_in_append": True}
DOCUMENT = {"key": "invoice", "value": "x" * 600_000}

with LocalCluster() as cluster:
    cluster.wait_until_paired()
    path = cluster.directory / "transfer.jsonl"
    path.write_text(format_lines([*PREFIX, DEBIT, DOCUMENT, CREDIT]))
    status, output = finish_command(start_import(cluster, path))
    boundaries = [(record["key"], record.get("last_in_append", False)) for record in read_records(cluster)]

report_result(
    "alice, invoice and bob are in one append, or the import fails",
    f"status {status} ({output}), and (key, last_in_append) in the log: {boundaries}",
    not any(is_last for key, is_last in boundaries if key in ("alice", "invoice")),
)
