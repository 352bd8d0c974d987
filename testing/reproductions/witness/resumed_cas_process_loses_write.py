# Expected failure: see journal/bugs/witness/cas-service-serves-after-rollback.md.
"""The CAS service loses a confirmed write if one process resumes from a memory image while a second is down.

A paused process is the image. A second process on a copy, behind the same proxy, is the run that the revert discards.

Steps:
1. Take an image of process 0. Pause process 2, and cut it off. Write a key.
2. Kill process 1, revert process 0 to its image, and resume process 2. --control omits the revert.

Expected: the written value, or a refusal. Duration: about 20 s.
"""

import time

from rollback_support import IS_CONTROL, FaultCluster
from support import wait_until
from witness_support import (
    WITNESS_LISTEN_PORT,
    execute_on_test_key,
    is_witness_ready,
    report_test_key,
    start_cas_behind_proxies,
    start_witness_copy,
)


def refuse_connection():
    raise ConnectionRefusedError("the link to process 2 is cut")


with FaultCluster() as cluster:
    proxies = start_cas_behind_proxies(cluster)
    assert wait_until(lambda: all(is_witness_ready(cluster, index) for index in range(3)), 30), "no readiness in 30 s"
    time.sleep(2)
    with cluster.pause_processes("witness-0"):
        start_witness_copy(cluster, proxies[0], 0)
        time.sleep(8)
        with cluster.pause_processes("witness-2"):
            proxies[2].wait_until_unblocked = refuse_connection
            assert execute_on_test_key(cluster, 30, 1, kind="KIND_CREATE", value=b"fenced"), "the write fails for 30 s"
            cluster.stop_process("witness-1")
            cluster.stop_process("witness-0" if IS_CONTROL else "copy-0")
            if not IS_CONTROL:
                proxies[0].target_address = (cluster.host, WITNESS_LISTEN_PORT)
            del proxies[2].wait_until_unblocked
    outcome = execute_on_test_key(cluster, 20, 2)

report_test_key(outcome)
