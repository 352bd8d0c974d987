# Covered by: one_rack_takes_over_on_a_slow_witness_whatever_its_clock_shows
"""With a witness that answers after 150 ms, a rack cut leaves leaders in both racks, so credits between them wait for the heal.

Steps, on 4 nodes with 8 groups and default settings, up to 4 times because the split is a race:
1. Delay the replies of the witness by 150 ms. --control omits this. Send up to 100 payments per second to each group.
2. Cut the racks. Clients and the witness reach both. After 3 s, send one transfer on each of the 56 channels.
3. Wait for up to 15 s, and count the credits that their payees have.

Expected: every credit is applied during the cut. Duration: 30 to 70 s.
"""

import itertools
import sys
import time

from namespace_support import PaymentLoad, call_with_retries
from support import LocalCluster, create_stub, log_pb2, report_result, wait_until

GROUP_COUNT = 8
CHANNELS = list(itertools.permutations(range(GROUP_COUNT), 2))


def get_payee(stubs, group):
    return call_with_retries(stubs, "Get", log_pb2.GetRequest(group=group, keys=[b"shop"]))


def count_applied_credits(stubs):
    return sum(int(get_payee(stubs, group).results[0].record.value or 0) for group in range(GROUP_COUNT))


def send_transfers(stubs, round_name):
    for source, destination in CHANNELS:
        credit = {"group": destination, "key": b"shop", "amount": 1}
        request = log_pb2.AppendRequest(
            group=source,
            idempotency_key=b"%s/%d" % (round_name, destination),
            transfer={"payer": {"key": b"bank", "minimum": -(2**63)}, "credits": [credit]},
        )
        call_with_retries(stubs, "Append", request)


def cut_racks():
    """Returns the number of pending credits and the leaders during one cut of a new cluster."""
    with LocalCluster(4, GROUP_COUNT) as cluster:
        cluster.wait_until_paired()
        stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
        send_transfers(stubs, b"before")
        assert wait_until(lambda: count_applied_credits(stubs) == len(CHANNELS), 15), (
            "credits are pending before the cut"
        )
        if "--control" not in sys.argv:
            cluster.inject_fault("witness_delay", "--delay-ms", 150)
        load = PaymentLoad(cluster.endpoints, range(GROUP_COUNT), interval_s=0.01)
        time.sleep(1)
        cluster.inject_fault("cut", "--from", "rack-a", "--to", "rack-b")
        time.sleep(3)
        load.stop_load()
        send_transfers(stubs, b"during")
        wait_until(lambda: count_applied_credits(stubs) == 2 * len(CHANNELS), 15)
        pending_count = 2 * len(CHANNELS) - count_applied_credits(stubs)
        leader_ids = [get_payee(stubs, group).header.leader_node_id for group in range(GROUP_COUNT)]
    return pending_count, leader_ids


for attempt in range(4):
    pending_count, leader_ids = cut_racks()
    print(f"cut {attempt}: {pending_count} credits are pending")
    if pending_count:
        break

report_result(
    "every credit is applied during the cut",
    f"{pending_count} of {len(CHANNELS)} credits are pending after up to 15 s; the leaders are {leader_ids}",
    pending_count == 0,
)
