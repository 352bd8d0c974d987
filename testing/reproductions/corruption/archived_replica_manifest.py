"""The memtable of a replica that a forced recovery archives stays in every later manifest, and in memory.

Steps:
1. Append 40 MB to one group. Kill node 1, append 1 MB, and kill node 0.
2. Start node 1, and force a recovery that keeps it. Start node 0, which archives its replica.
3. Append 200 MB, trim, restart node 0, append 70 MB, and read the size of its manifest.

With --control, node 0 stays up in step 1, and there is no recovery.
Expected: the manifest has at most 1 MiB.
Duration: about 40 s.
"""

import json
import os
import time

from support import IS_CONTROL, LocalCluster, append_with_retries, create_stub, log_pb2, report_result

MAX_MANIFEST_BYTES = 1 << 20


def append_megabytes(stub, megabyte_count):
    records = [log_pb2.NewRecord(value=b"v" * 1000)] * 1000
    for _ in range(megabyte_count):
        request = log_pb2.AppendRequest(group=0, idempotency_key=os.urandom(8), records=records)
        append_with_retries([stub], request, attempt_timeout_s=5)


with LocalCluster() as cluster:
    stubs = [create_stub(address) for address in cluster.endpoints]
    append_megabytes(stubs[0], 40)
    cluster.wait_until_paired()
    fault_id = json.loads(cluster.inject_fault("kill", "--target", "node:1", "--json"))["id"]
    append_megabytes(stubs[0], 1)
    if not IS_CONTROL:
        cluster.inject_fault("kill", "--target", "node:0")
        cluster.run_command("local", "heal", "--id", fault_id)
        time.sleep(3)
        cluster.run_command(
            "cluster", "recover", "--group", 0, "--keep-node", 1, "--stopped-node", 0, "--accept-data-loss"
        )
    cluster.run_command("local", "heal")
    cluster.wait_until_paired()
    append_megabytes(stubs[1], 200)
    generation = stubs[1].Read(log_pb2.ReadRequest(group=0, max_records=1)).header.generation
    stubs[1].Trim(log_pb2.TrimRequest(group=0, before_offset=240_000, generation=generation))
    time.sleep(10)
    cluster.inject_fault("stop", "--target", "node:0", "--duration-s", 2)
    cluster.wait_until_paired()
    append_megabytes(stubs[1], 70)
    time.sleep(12)
    manifest_status = os.stat(cluster.get_process(0)["data_dir"] + "/manifest")
    print(f"the manifest was last rewritten {time.time() - manifest_status.st_mtime:.0f} s ago")

report_result(
    f"a manifest of at most {MAX_MANIFEST_BYTES} bytes after a trim, a restart and several checkpoints",
    f"a manifest of {manifest_status.st_size} bytes",
    manifest_status.st_size <= MAX_MANIFEST_BYTES,
)
