# Covered by: resume_does_not_choose_between_an_interrupted_pipe_and_a_later_one_that_has_ended
"""`--resume` after a failed export continues an older interrupted run instead, skips lines, and leaves wrong balances.

Steps:
1. Group 0 has 30 transfers from alice to bob. Pipe its export into group 1, and stop the import after 60 of its 61 lines.
   --control omits this.
2. Start the same pipe again at line 1, which is the default. This time the export fails after 20 lines.
3. Send the whole export with --resume, as docs/reference/cli.md says for a failed export.

Expected: the balances of group 0, or a refusal.
"""

import subprocess
import sys

from clients_support import finish_command, get_end_offset, start_import
from support import LocalCluster, append_with_retries, create_stub, log_pb2, report_result, wait_until


def start_piped_import(cluster, *flags):
    return start_import(cluster, "-", "--allow-other-groups", *flags, group=1, stdin=subprocess.PIPE)


with LocalCluster(group_count=2) as cluster:
    stubs = [create_stub(address) for address in cluster.endpoints]
    transfer = [{"key": b"alice", "add": {"delta": -1}}, {"key": b"bob", "add": {"delta": 1}}]
    for _ in range(30):
        append_with_retries(stubs, log_pb2.AppendRequest(group=0, records=transfer))
    cluster.run_command("append", "--group", 0, "--key", "carol", "--add", 5)
    lines = cluster.run_command("export", "--group", 0).splitlines(keepends=True)

    if "--control" not in sys.argv:
        first_run = start_piped_import(cluster)
        try:
            print("".join(lines[:60]), end="", file=first_run.stdin, flush=True)
            assert wait_until(lambda: get_end_offset(cluster, 1) == 60, 20), "60 lines are not appended after 20 s"
            first_run.terminate()
            first_run.wait(20)
        finally:
            print("first run:", finish_command(first_run))
    print("second run:", finish_command(start_piped_import(cluster), "".join(lines[:20])))
    status, output = finish_command(start_piped_import(cluster, "--resume"), "".join(lines))
    expected, balances = (cluster.run_command("get", "--group", group, "alice", "bob").split() for group in range(2))

report_result(
    f"balances {expected}, or a refusal",
    f"status {status} ({output}), and balances {balances}",
    status != 0 or balances == expected,
)
