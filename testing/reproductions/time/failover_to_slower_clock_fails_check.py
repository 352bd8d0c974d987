# Covered by: deadline_may_move_back_only_by_the_measured_offset_of_two_clocks
"""A failover between clocks that differ by 100 ms shortens no hold, and `twinlog bench` reports no violation.

Steps, on 2 nodes with 8 groups:
1. The clock of node 1 is 100 ms behind. --control leaves the clocks equal.
   With --pause they are equal, and each node loses its CPU for 88 ms after a read of its wall clock, twice per second.
2. Run `twinlog bench` with transfers and holds. Meanwhile, kill each node in turn, and start it again.

Expected: no violation. Duration: about 35 s.
"""

import collections
import json
import subprocess
import sys
import time

from support import IS_CONTROL, TWINLOG, ProcessCluster, report_result

HAS_PAUSES = "--pause" in sys.argv
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    static __thread long long next_pause_ns;
    int result = syscall(SYS_clock_gettime, clock_id, time), pause_ms = atoi(getenv("CLOCK_PAUSE_MS"));
    if (clock_id != CLOCK_REALTIME) return result;
    long long time_ns = time->tv_sec * 1000000000LL + time->tv_nsec - atoi(getenv("CLOCK_LAG_MS")) * 1000000LL;
    if (pause_ms && time_ns >= next_pause_ns) {
        next_pause_ns = time_ns + 500000000;
        usleep(pause_ms * 1000);
    }
    *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
    return result;
}
"""
WORKLOAD = """
name = "holds"
seed = 1
warmup_s = 0
duration_s = 16
cluster = { nodes = 2, groups = 8 }
[load]
rate = 2000
clients = 2
key_count = 10000
record_bytes = [[200, 1.0]]
mix = { remote_transfer = 0.5, hold = 0.5 }
"""


class SkewedCluster(ProcessCluster):
    def start_process(self, name, command, environment=None):
        if name.startswith("node-") and not IS_CONTROL:
            environment = {
                "LD_PRELOAD": str(self.directory / "clock.so"),
                "CLOCK_LAG_MS": "100" if name == "node-1" and not HAS_PAUSES else "0",
                "CLOCK_PAUSE_MS": "88" if HAS_PAUSES else "0",
            }
        super().start_process(name, command, environment)


with SkewedCluster(2) as cluster:
    compile_command = ["cc", "-shared", "-fPIC", "-xc", "-o", cluster.directory / "clock.so", "-"]
    subprocess.run(compile_command, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.start_cluster(8)
    workload_path, report_path = cluster.directory / "workload.toml", cluster.directory / "report.json"
    workload_path.write_text(WORKLOAD)
    command = [TWINLOG, "bench", "--quiet", "--workload", workload_path, "--report", report_path]
    command += ["--endpoints", ",".join(cluster.endpoints), *cluster.store_flags]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        for node_id in range(2):
            time.sleep(4)
            cluster.stop_process(f"node-{node_id}")
            time.sleep(2)
            cluster.start_node(node_id)
            assert cluster.wait_until_paired(30), f"the groups are not paired 30 s after the start of node {node_id}"
    verdict = json.loads(report_path.read_text())

print(*verdict["violations"][:3], sep="\n")
kind_counts = dict(collections.Counter(violation["kind"] for violation in verdict["violations"]))
report_result(
    "no violation", f"{verdict['violation_count']} violations, of those listed {kind_counts}", not verdict["violations"]
)
