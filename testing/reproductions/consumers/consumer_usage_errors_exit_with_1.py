# Covered by: invalid_combinations_of_consumer_arguments_exit_with_2
"""`tail` and `cursor` with an invalid combination of arguments must exit with 2. With --control the parser itself finds the error."""

import sys

from support import LocalCluster, report_result
from command_support import run_twinlog

COMMANDS = [
    "cursor set billing --to 5",
    "tail --all --from 5",
    "tail --all --from-time 2027-01-01",
    "tail --all --generation 1",
]
CONTROL_COMMANDS = ["cursor set billing --to middle", "tail --all --cursor billing --from 5"]

with LocalCluster(group_count=2) as cluster:
    commands = CONTROL_COMMANDS if "--control" in sys.argv else COMMANDS
    count_flags = {"tail": ["--count", 1], "cursor": []}
    for group in (0, 1):
        for _ in range(6):
            cluster.run_command("append", "--group", group, "record")
    statuses = {
        command: run_twinlog(*command.split(), *count_flags[command.split()[0]], cluster=cluster).returncode
        for command in commands
    }

report_result("exit status 2 for each command, or 0 if it is supported", statuses, set(statuses.values()) <= {0, 2})
