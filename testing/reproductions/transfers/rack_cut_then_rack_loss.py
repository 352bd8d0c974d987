# Covered by: loss_of_the_winning_rack_during_the_copy_reverses_no_credit
"""The loss of the winning rack during the catch-up after a cut overdraws payees.

Steps, on 8 nodes with 16 groups and default settings, for each time in LOSS_DELAYS_S or in the arguments:
1. Send transfers between groups, each with the minimum 0. Cut the racks for 8 s.
2. Limit the rack link so that the catch-up takes about 10 s, and heal it.
3. After the delay, the winning rack loses its disks. `paired` stands for the time at which the first group is paired.
   --control waits until all groups are paired.
4. Recover the unavailable groups, and repair the credits.

Expected: no balance is below 0, the total is unchanged, and each lost transfer had one copy. Duration: about 5 minutes.
"""

import collections
import json
import os
import random
import signal
import sys
import threading
import time

from ledger_support import create_stubs, get_balance
from support import (
    IS_CONTROL,
    LocalCluster,
    append_with_retries,
    create_payment,
    grpc,
    log_pb2,
    report_result,
    wait_until,
)

NODE_COUNT, GROUP_COUNT, ACCOUNT_COUNT, INITIAL_BALANCE = 8, 16, 160, 100
THREAD_COUNT, CALL_INTERVAL_S, RECORD_BYTES = 8, 0.02, 2000
CUT_DURATION_S, CATCH_UP_DURATION_S = 8, 10
LOSS_DELAYS_S = ["0.1", "2.5", "5", "7.5", "paired"]


def get_account(index):
    return index % GROUP_COUNT, b"account-%d" % index


def send_transfers(stubs, acknowledgements, stop_event):
    while not stop_event.wait(CALL_INTERVAL_S):
        (payer_group, payer_key), (payee_group, payee_key) = map(get_account, random.sample(range(ACCOUNT_COUNT), 2))
        if payer_group == payee_group:
            continue
        key = os.urandom(8).hex().encode()
        headers = [{"key": "id", "value": key}]
        credit = {"group": payee_group, "key": payee_key, "amount": random.randint(1, 40), "headers": headers}
        request = log_pb2.AppendRequest(
            group=payer_group,
            idempotency_key=key,
            records=[{"value": bytes(RECORD_BYTES)}],
            transfer={"payer": {"key": payer_key, "minimum": 0}, "credits": [credit]},
        )
        try:
            acknowledgements.append((key, random.choice(stubs).Append(request, timeout=0.5)))
        except grpc.RpcError:
            pass


def read_debit_ids(stub):
    debit_ids = set()
    for group in range(GROUP_COUNT):
        offset = 0
        while records := stub.Read(log_pb2.ReadRequest(group=group, from_offset=offset), timeout=10).records:
            outboxes = (record.system.outbox for record in records if record.system.HasField("outbox"))
            debit_ids.update(outbox.credit.headers[0].value for outbox in outboxes)
            offset += len(records)
    return debit_ids


def cut_and_heal(cluster, acknowledgements):
    """Returns the rack that has won the cut: 0 for rack-a, 1 for rack-b."""
    racks = ["--from", "rack-a", "--to", "rack-b"]
    cut_id = json.loads(cluster.inject_fault("cut", *racks, "--json"))["id"]
    first_index = len(acknowledgements)
    time.sleep(CUT_DURATION_S)
    replies = [reply for _, reply in acknowledgements[first_index:]]
    # A quarter is added for the other records of each transfer, and for heartbeats.
    backlog_mbit = len(replies) * RECORD_BYTES * 1.25 * 8e-6
    mbit_per_s = backlog_mbit / CUT_DURATION_S + backlog_mbit / CATCH_UP_DURATION_S
    cluster.inject_fault("bandwidth", *racks, "--mbit-per-s", mbit_per_s)
    cluster.run_command("local", "heal", "--id", cut_id)
    return collections.Counter(reply.header.leader_node_id % 2 for reply in replies).most_common()[0][0]


def recover_groups(cluster, kept_rack):
    cluster.run_command("local", "heal")
    time.sleep(8)
    for node_id in range(kept_rack, NODE_COUNT, 2):
        flags = ["--all-unavailable", "--keep-node", node_id, "--accept-data-loss", "--skip-repair"]
        cluster.run_command("cluster", "recover", *flags, check=False)
    cluster.wait_until_paired()
    cluster.run_command("credits", "repair")
    time.sleep(3)


def is_loss_harmless(loss_delay):
    with LocalCluster(NODE_COUNT, GROUP_COUNT) as cluster:
        stubs, acknowledgements, stop_event = create_stubs(cluster), [], threading.Event()
        for group, key in map(get_account, range(ACCOUNT_COUNT)):
            append_with_retries(stubs, create_payment(group, key=key, delta=INITIAL_BALANCE))
        arguments = (stubs, acknowledgements, stop_event)
        threads = [threading.Thread(target=send_transfers, args=arguments, daemon=True) for _ in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        process_ids = [cluster.get_process(node_id)["pid"] for node_id in range(NODE_COUNT)]
        winning_rack = cut_and_heal(cluster, acknowledgements)
        healed_at = time.monotonic()
        if IS_CONTROL:
            cluster.wait_until_paired()
        elif loss_delay == "paired":
            assert wait_until(cluster.count_paired_groups, 60, 0.01), "no group is paired after 60 s"
        else:
            time.sleep(float(loss_delay))
        # `wipe` ends one process after another.
        for process_id in process_ids[winning_rack::2]:
            os.kill(process_id, signal.SIGSTOP)
        delay_s = time.monotonic() - healed_at
        for node_id in range(winning_rack, NODE_COUNT, 2):
            print(*(f"{line}\n" for line in cluster.list_warnings(node_id) if "the catch-up" in line), end="")
        cluster.inject_fault("wipe", "--target", f"rack-{'ab'[winning_rack]}")
        stop_event.set()
        for thread in threads:
            thread.join()
        recover_groups(cluster, 1 - winning_rack)
        debit_ids = read_debit_ids(stubs[0])
        lost_copies = collections.Counter(reply.copies for key, reply in acknowledgements if key not in debit_ids)
        overdraft_count = sum(get_balance(stubs[0], *get_account(index)) < 0 for index in range(ACCOUNT_COUNT))
        total = int(cluster.run_command("scan", "--all", "--summary").split()[-1])
    print(
        f"loss after {delay_s:.1f} s: {overdraft_count} of {ACCOUNT_COUNT} accounts below 0, total {total}, "
        f"{len(acknowledgements)} transfers, lost ones by copies {dict(lost_copies)}",
        flush=True,
    )
    return overdraft_count == 0 and total == ACCOUNT_COUNT * INITIAL_BALANCE and set(lost_copies) <= {1}


loss_delays = ["paired"] if IS_CONTROL else sys.argv[1:] or LOSS_DELAYS_S
failed_delays = [loss_delay for loss_delay in loss_delays if not is_loss_harmless(loss_delay)]
report_result(
    "no overdraft, an unchanged total and no lost write with two copies",
    f"this fails for the loss delays {failed_delays}",
    not failed_delays,
)
