# Covered by: nodes_that_start_on_a_restarted_store_wait_for_each_other
"""A survivor and the store that are restored from one snapshot lose writes that had two copies, without an error.

No row of docs/reference/guarantees.md#limits covers this: both nodes confirm records for many periods after the snapshot, and the
witness records the rejoin.

Steps:
1. Start 2 nodes on etcd. Kill node 1, and pay 100 through node 0, which fences it. Copy the directories of node 0 and
   etcd while both processes are paused, as a snapshot of their storage does.
2. Start node 1, wait until the group is paired, pay 50 with min_copies=2, and wait for three periods.
3. Kill every process, and delete the restart markers. Restore node 0 and etcd. --control restores only node 0.
4. Start etcd and node 0, get the balance, and pay 1.

Expected: the balance is 150, or the calls fail.
Duration: about 25 s.
"""

import shutil
import signal
import time

from operator_support import IS_CONTROL, OperatorCluster
from support import append_with_retries, create_payment, create_stub, grpc, log_pb2, report_result, wait_until

SNAPSHOT_NAMES, ETCD_PERIOD_S = ("node-0", "etcd"), 2


def get_balance():
    try:
        return int(stub.Get(log_pb2.GetRequest(group=0, keys=[b"alice"]), timeout=1).results[0].record.value)
    except grpc.RpcError:
        return None


with OperatorCluster(node_count=2) as cluster:
    cluster.start_etcd()
    cluster.start_cluster(1, has_cas_service=False)
    stub = create_stub(cluster.endpoints[0])
    cluster.stop_process("node-1")
    assert append_with_retries([stub], create_payment(0, delta=100)).copies == 1, "node 0 has not fenced node 1"
    for name in SNAPSHOT_NAMES:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    for name in SNAPSHOT_NAMES:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.snapshot")
    for name in SNAPSHOT_NAMES:
        cluster.processes[name].send_signal(signal.SIGCONT)

    cluster.start_node(1)
    assert cluster.wait_until_paired(30), "the group is not paired 30 s after the return of node 1"
    payment = create_payment(0, delta=50)
    payment.min_copies = 2
    confirmed = append_with_retries([stub], payment)
    assert (confirmed.copies, confirmed.balances) == (2, [150]), f"the payment of 50 got {confirmed}"
    time.sleep(3 * ETCD_PERIOD_S)

    for name in ("etcd", "node-0", "node-1"):
        cluster.stop_process(name, delete_marker=True)
    for name in SNAPSHOT_NAMES[:1] if IS_CONTROL else SNAPSHOT_NAMES:
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}.snapshot").rename(cluster.directory / name)
    cluster.start_node(0)
    cluster.start_etcd()
    balance, offset = wait_until(get_balance, 15, 0.01), None
    try:
        offset = stub.Append(create_payment(0), timeout=2).first_offset
    except grpc.RpcError as error:
        print(f"the payment of 1 fails: {error.details()}")

report_result(
    "the balance is 150, or the calls fail",
    f"balance={balance}; the payment of 50 had offset {confirmed.first_offset} with copies=2, and the next has offset {offset}",
    balance in (150, None) and offset != confirmed.first_offset,
)
