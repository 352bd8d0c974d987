# Smoke test: the merge check of this area.
"""`finalize-upgrade` succeeds while a CAS process is down, and so has an unknown release.

With --control, that process keeps running release 0.6.0, which is accepted.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import TWINLOG, find_binary, report_result

with FaultCluster(binary=find_binary("TWINLOG_0_6")) as cluster:
    cluster.binaries = dict.fromkeys(["node-0", "node-1", "witness-0", "witness-1"], TWINLOG)
    cluster.start_cluster(1)
    if not IS_CONTROL:
        cluster.stop_process("witness-2")
    result = cluster.run_cluster_command("finalize-upgrade", binary=TWINLOG, check=False)

is_refused = result.returncode != 0 and "the witness process at" in result.stderr
if IS_CONTROL:
    report_result("exit status 0", f"exit status {result.returncode}", result.returncode == 0)
else:
    report_result("a refusal that names the witness process", f"exit status {result.returncode}", is_refused)
