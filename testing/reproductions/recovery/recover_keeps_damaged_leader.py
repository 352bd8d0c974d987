"""`recover` that keeps a leader with an undetected corrupt block retires the only intact copy of records below the offset "at risk".

Steps:
1. Start 2 nodes with 1 group, and append 24 records with two copies.
2. Stop node 1, and append one record on node 0. Flip one bit of record 5 on node 0, unless --control is set.
3. Lose the store. Start node 1 with --old-disk, and run `rebuild-store`.
4. The group stays unpaired, so follow step 4 of operations.md#lost-witness-store: "If the group has a leader, keep that node,
   which loses nothing".

Expected: record 5 is readable afterwards, or the command refuses, or its plan names the record.
Duration: about 30 s.
"""

import shutil
import time

from rollback_support import IS_CONTROL, WITNESS_NAMES, FaultCluster, flip_bit
from support import append_with_retries, create_stub, describe_error, grpc, log_pb2, report_result, wait_until

EXPECTED = "record 5 is readable, or `recover` refuses or names the damage"

with FaultCluster(node_flags=["--set", "storage.checkpoint_mb=1"]) as cluster:

    def read_record():
        try:
            return (
                stub.Read(log_pb2.ReadRequest(group=0, from_offset=5, max_records=1), timeout=3)
                .records[0]
                .value[:11]
                .decode()
            )
        except grpc.RpcError as error:
            return describe_error(error)

    def find_record():
        return [path for path in (cluster.directory / "node-0").glob("*.data") if b"record-0005" in path.read_bytes()]

    cluster.start_led_by_node_0()
    stub = create_stub(cluster.endpoints[0])
    for offset in range(24):
        request = log_pb2.AppendRequest(
            group=0, min_copies=2, records=[log_pb2.NewRecord(value=b"record-%04d" % offset + bytes(300_000))]
        )
        append_with_retries([stub], request)
        time.sleep(0.1)
    assert wait_until(find_record, 30), "node 0 has written no segment after 30 s"
    cluster.stop_process("node-1")
    cluster.append_payment(0, 1)
    for path in [] if IS_CONTROL else find_record():
        flip_bit(path, path.read_bytes().find(b"record-0005"))
    cluster.cut_power(*WITNESS_NAMES)
    for index, name in enumerate(WITNESS_NAMES):
        shutil.rmtree(cluster.directory / name)
        cluster.start_witness(index)
    cluster.start_node(1, "--old-disk")
    time.sleep(3)
    cluster.run_cluster_command("rebuild-store", "--timeout", "5s", check=False)
    cluster.run_cluster_command("status")
    result = cluster.run_cluster_command("recover", "--group", 0, "--keep-node", 0, "--accept-data-loss", check=False)
    if result.returncode or "damage" in result.stdout:
        report_result(EXPECTED, result.stdout + result.stderr, not IS_CONTROL)
    cluster.wait_until_paired(30)
    cluster.run_cluster_command("status")
    value = read_record()

report_result(EXPECTED, value, value == "record-0005")
