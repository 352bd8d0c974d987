# Expected failure: see journal/bugs/witness/cas-service-serves-after-rollback.md.
"""The CAS service loses a confirmed write if two processes reboot on restored directories, and the third missed that write.

Steps:
1. Stop process 2, and copy the directories of the processes 0 and 1.
2. Write a key. Stop both processes and delete their restart markers, as a reboot does.
3. Restore both directories, which --control leaves out. Start all three processes.

Expected: the written value, or a refusal.
Duration: about 5 s.
"""

from rollback_support import IS_CONTROL, FaultCluster
from support import wait_until
from witness_support import execute_on_test_key, is_witness_ready, report_test_key

NAMES = ("witness-0", "witness-1")

with FaultCluster() as cluster:
    for index in range(3):
        cluster.start_witness(index)
    assert wait_until(lambda: all(is_witness_ready(cluster, index) for index in range(3)), 30), "no readiness in 30 s"
    cluster.stop_process("witness-2")
    assert execute_on_test_key(cluster, 30), "a read fails for 30 s"
    cluster.save_snapshots(*NAMES)
    assert execute_on_test_key(cluster, 30, kind="KIND_CREATE", value=b"fenced"), "the write fails for 30 s"
    for name in NAMES:
        cluster.stop_process(name, delete_marker=True)
    if not IS_CONTROL:
        cluster.restore_snapshots(*NAMES)
    for index in range(3):
        cluster.start_witness(index)
    outcome = execute_on_test_key(cluster, 30)

report_test_key(outcome)
