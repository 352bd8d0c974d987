"""The archives that the recipe of docs/reference/cli.md writes cannot be imported, alone or together, if --to is inside an append.

Steps:
1. Append 10 transfers of 3 records each.
2. Run `export --to N --output FILE && trim --before N` for N = 10 and 20, and export the rest. --control uses 9 and 21.
   Each later export has the --from of the last trim.
3. Import the concatenation of the three files into an empty group.

Expected: the import restores every key, or the recipe stops before its trim. Duration: about 5 s.
"""

import sys

from clients_support import finish_command, start_command, start_import
from support import LocalCluster, report_result
from twinlog_client import Client, NewRecord

EXPECTED = "the archives restore every key, or the recipe stops before its trim"


def scan_values(group):
    return {record.key: record.value for page in client.scan(group) for record in page.records}


with LocalCluster(group_count=2) as cluster:
    client = Client.connect(cluster.endpoints)
    for index in range(10):
        changes = [NewRecord.add_to_balance("alice", -1), NewRecord.add_to_balance(f"payee-{index}", 1)]
        client.append([*changes, NewRecord.put(f"payment/{index}", "details")], group=0)
    text, start_flags = "", []
    for offset in (9, 21) if "--control" in sys.argv else (10, 20):
        path = cluster.directory / f"{offset}.jsonl"
        status, output = finish_command(
            start_command(cluster, "export", "--group", 0, *start_flags, "--to", offset, "--output", path)
        )
        if status:
            report_result(EXPECTED, output, True)
        cluster.run_command("trim", "--group", 0, "--before", offset)
        text += path.read_text()
        start_flags = ["--from", offset]
    path = cluster.directory / "all.jsonl"
    path.write_text(text + cluster.run_command("export", "--group", 0, *start_flags))
    status, output = finish_command(start_import(cluster, path, "--allow-other-groups", group=1))
    is_restored = status == 0 and scan_values(0) == scan_values(1)

report_result(EXPECTED, output, is_restored)
