# Covered by: batch_that_a_successor_has_refused_for_two_copies_is_appended_with_one
"""After a failover, an import that began with --min-copies 2 cannot continue with --min-copies 1.

Steps:
1. Start 2 nodes with 1 group. Pipe one line into `append --records-file - --min-copies 2`.
2. Pause both nodes. Pipe a second line, which ends as unknown.
3. Kill the leader, and let the follower take over.
4. Resume with --min-copies 2, which is refused. --control omits that run. Then resume with --min-copies 1.

Expected: the last run appends the second line, as in release 0.3.0.
Duration: about 15 s.
"""

import subprocess

from rollback_support import IS_CONTROL, FaultCluster
from support import TWINLOG, create_stub, log_pb2, report_result, wait_until

LINES = ['{"key":"a","value":"1"}\n', '{"key":"b","value":"2"}\n']
ARGUMENTS = ["append", "--group", "0", "--records-file", "-", "--timeout", "2s"]

with FaultCluster() as cluster:

    def get_end_offset(node_id):
        return create_stub(cluster.endpoints[node_id]).Read(log_pb2.ReadRequest(group=0), timeout=5).end_offset

    cluster.start_led_by_node_0()
    environment = {"TWINLOG_ENDPOINTS": ",".join(cluster.endpoints), "XDG_STATE_HOME": str(cluster.directory / "state")}
    command = [TWINLOG, *ARGUMENTS, "--min-copies", "2"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True, env=environment) as first_run:
        print(LINES[0], end="", file=first_run.stdin, flush=True)
        assert wait_until(lambda: get_end_offset(0) == 1, 20), "the first line is not appended after 20 s"
        with cluster.pause_processes("node-0", "node-1"):
            first_run.communicate(LINES[1], 30)
            cluster.stop_process("node-0")
    cluster.wait_until_leading(1)
    for min_copies in (1,) if IS_CONTROL else (2, 1):
        result = cluster.run_command(*ARGUMENTS, "--resume", "--min-copies", min_copies, input_text="".join(LINES))
        print(f"--min-copies {min_copies}: exit status {result.returncode}", result.stdout, result.stderr)
    record_count = get_end_offset(1)

report_result(
    "the group has 2 records", f"it has {record_count}; {result.stderr}", record_count == 2 and result.returncode == 0
)
