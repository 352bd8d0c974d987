# Covered by: directory_takes_precedence_over_the_variables_of_another_cluster
"""A `cluster` command with --dir of a local cluster changes the production cluster of the operator's environment.

Steps:
1. Start a "production" cluster with TLS and 200 records, and a local cluster for a rehearsal.
2. Set the five variables of docs/deployment.md#install for the production cluster, as the runbook's first paragraph requires.
   With --control, TWINLOG_WITNESS_ENDPOINTS and the TLS variables stay unset.
3. Rehearse with --dir, as the same paragraph says: `cluster retention --retention-age 2s --yes` and `cluster remove-node 3`.

Expected: --dir "takes precedence", or the commands are refused. Production keeps its records and its 4 nodes.
Duration: about 30 s.
"""

import json
import os
import subprocess
import sys

from support import TWINLOG, LocalCluster, report_result, wait_until

IS_CONTROL = "--control" in sys.argv

production = LocalCluster(node_count=4, settings=["storage.checkpoint_mb=1"])
production.up_arguments.append("--tls")
with production, LocalCluster(node_count=4) as rehearsal:

    def get_start_offset():
        return json.loads(production.run_command("read", "--group", 0, "--from", 200, "--json"))["start_offset"]

    production.run_command("cluster", "status", "--wait-paired", "60s")
    records_path = production.directory / "records.jsonl"
    records_path.write_text((json.dumps({"value": "v" * 20_000}) + "\n") * 200)
    production.run_command("append", "--group", 0, "--records-file", records_path)

    description = production.read_cluster_file()
    environment = {"PATH": os.environ["PATH"], "TWINLOG_ENDPOINTS": ",".join(description["endpoints"])}
    if not IS_CONTROL:
        environment["TWINLOG_WITNESS_ENDPOINTS"] = ",".join(description["witness_endpoints"])
        environment |= {f"TWINLOG_TLS_{name.upper()}": description["tls"][name] for name in ("ca", "cert", "key")}
    for arguments in (["retention", "--retention-age", "2s", "--yes"], ["remove-node", "3"]):
        result = subprocess.run(
            [TWINLOG, "cluster", *arguments, "--dir", rehearsal.directory],
            env=environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        print(
            f"$ twinlog cluster {' '.join(arguments)} --dir REHEARSAL\n{result.stdout}{result.stderr}[exit status {result.returncode}]"
        )
    start_offset = wait_until(get_start_offset, 25)
    node_count = len(json.loads(production.run_command("cluster", "status", "--json"))["nodes"])

report_result(
    "production has 4 nodes, and none of its 200 records is deleted",
    f"production has {node_count} nodes, and {start_offset} of its 200 records are deleted",
    (node_count, start_offset) == (4, 0),
)
