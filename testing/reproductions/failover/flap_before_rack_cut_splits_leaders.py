# Covered by: one_rack_takes_over_after_a_flap
"""A rack link that flaps once before it fails leaves leaders in both racks, so credits stay pending.

Steps, on 6 nodes with 24 groups and default settings, for up to 2 rounds:
1. Send about 500 payments/s, each to its group's preferred leader. Clients and the witness reach both racks.
2. Cut the racks for 0.5 s, and heal them for 2 s. --control leaves out this step. Then cut them again.
3. After 3 s, transfer 1 from each group to the next, and wait 10 s for the credits. Then heal the cut.

Expected: in some round, one rack leads every group, and every credit arrives. Duration: 65 s.
"""

import collections
import itertools
import os
import threading
import time

from core_support import IS_CONTROL, create_stubs
from rollback_support import FaultCluster, create_cut_rule
from support import create_payment, grpc, log_pb2, report_result, wait_until

NODE_COUNT, GROUP_COUNT = 6, 24


def set_rack_cut(cluster, is_cut):
    for node_id in range(NODE_COUNT):
        remote_ids = range(1 - node_id % 2, NODE_COUNT, 2)
        remotes = [
            *map(cluster.get_peer_address, remote_ids),
            *(cluster.endpoints[remote_id] for remote_id in remote_ids),
        ]
        cluster.set_faults(node_id, {"links": [create_cut_rule(remotes)] if is_cut else []})


def send_payments(stubs, placements, is_stopped):
    futures = collections.deque(maxlen=1000)
    for group in itertools.cycle(range(GROUP_COUNT)):
        if is_stopped.wait(0.002):
            return
        futures.append(stubs[placements[group].primary_node_id].Append.future(create_payment(group), timeout=1))


def call_any_node(stubs, method_name, request):
    for stub in stubs * 3:
        try:
            return getattr(stub, method_name)(request, timeout=2)
        except grpc.RpcError:
            time.sleep(0.01)
    raise TimeoutError(f"group {request.group} is unavailable")


def run_round(cluster, stubs, payee):
    """Returns the number of leaders in each rack, and the number of credits that have not arrived."""

    def read_payees():
        return [
            call_any_node(stubs, "Get", log_pb2.GetRequest(group=group, keys=[payee])) for group in range(GROUP_COUNT)
        ]

    def count_missing_credits():
        return sum(not reply.results[0].record.value for reply in read_payees())

    for is_cut, duration_s in [] if IS_CONTROL else [(True, 0.5), (False, 2)]:
        set_rack_cut(cluster, is_cut)
        time.sleep(duration_s)
    set_rack_cut(cluster, True)
    time.sleep(3)
    for group in range(GROUP_COUNT):
        credit = log_pb2.Credit(group=(group + 1) % GROUP_COUNT, key=payee, amount=1)
        transfer = log_pb2.Transfer(payer=log_pb2.Payer(key=b"bank", minimum=-100), credits=[credit])
        call_any_node(
            stubs, "Append", log_pb2.AppendRequest(group=group, idempotency_key=os.urandom(16), transfer=transfer)
        )
    wait_until(lambda: not count_missing_credits(), 10)
    racks = [reply.header.leader_node_id % 2 for reply in read_payees()]
    result = (racks.count(0), racks.count(1)), count_missing_credits()
    set_rack_cut(cluster, False)
    return result


with FaultCluster(NODE_COUNT) as cluster:
    cluster.start_cluster(GROUP_COUNT)
    stubs, results, is_stopped = create_stubs(cluster), [], threading.Event()
    placements = stubs[0].GetMetadata(log_pb2.GetMetadataRequest(), timeout=5).groups
    load = threading.Thread(target=send_payments, args=(stubs, placements, is_stopped), daemon=True)
    load.start()
    while len(results) < 2 and all(missing_count for _, missing_count in results):
        assert cluster.wait_until_paired(60), "the groups are not paired after 60 s"
        time.sleep(12)
        results.append(run_round(cluster, stubs, b"payee/%d" % len(results)))
    is_stopped.set()
    load.join()

report_result(
    "one rack leads all groups, and no credit is pending",
    "; ".join(f"leaders per rack {leaders}, {count} of {GROUP_COUNT} credits pending" for leaders, count in results),
    results[-1][1] == 0,
)
