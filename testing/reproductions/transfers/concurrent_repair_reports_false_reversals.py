# Covered by: plan_that_overlaps_another_repair_reverses_no_later_credit
"""A repair that runs beside another one reports valid payments as reversed, although nothing reverses them.

Steps, with 4 nodes, 2 groups and default settings. Group 0 is on nodes 0 and 1, and group 1 on nodes 2 and 3:
1. Stop rack b. Pay once from group 0 to group 1. Rack a loses its disks. Recover group 0 with --skip-repair.
2. Pay continuously on that channel, and delay the traffic of clients by 400 ms, so that a plan takes seconds.
3. Start two `credits repair` 2.3 s apart. With --control, start only one.

After the payments without rack b, all groups but group 0 catch up.

Expected: the commands report only the reversal of the lost payment. Duration: about 30 s.
"""

import itertools
import subprocess
import sys
import threading
import time

from ledger_support import stop_rack_b
from support import TWINLOG, LocalCluster, append_with_retries, create_stub, log_pb2, report_result, wait_until

REPAIR_COUNT = 1 if "--control" in sys.argv else 2
is_stopping = threading.Event()


def create_payment(order):
    credit = {"group": 1, "key": b"shop", "amount": 1, "headers": [{"key": "order", "value": order}]}
    transfer = {"payer": {"key": b"bank", "minimum": -(2**63)}, "credits": [credit]}
    return log_pb2.AppendRequest(group=0, idempotency_key=order, transfer=transfer)


def generate_load(client_index):
    for index in itertools.takewhile(lambda _: not is_stopping.wait(0.02), itertools.count()):
        append_with_retries(stubs, create_payment(b"valid-%d-%d" % (client_index, index)))


with LocalCluster(4, 2) as cluster:
    stubs = [create_stub(endpoint) for endpoint in cluster.endpoints]
    for group, node_id in ((0, 0), (0, 1), (1, 2), (1, 3)):
        cluster.run_command("cluster", "move-group", group, "--to", node_id)
    cluster.wait_until_paired()
    with stop_rack_b(cluster):
        append_with_retries(stubs, create_payment(b"lost"))
        assert wait_until(lambda: not cluster.run_command("credits", "pending"), 10), "the credit is pending after 10 s"
    cluster.inject_fault("wipe", "--target", "rack-a")
    cluster.run_command("local", "heal")
    time.sleep(4)
    cluster.run_command("cluster", "recover", "--group", 0, "--keep-node", 1, "--accept-data-loss", "--skip-repair")
    cluster.wait_until_paired()

    cluster.inject_fault("delay", "--from", "clients", "--to", "nodes", "--delay-ms", 400)
    threads, processes = [threading.Thread(target=generate_load, args=(index,)) for index in range(4)], []
    try:
        for thread in threads:
            thread.start()
        for _ in range(REPAIR_COUNT):
            time.sleep(2.3)
            command = [TWINLOG, "credits", "repair", "--dir", cluster.directory]
            processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        outputs = [process.communicate(timeout=80)[0] for process in processes]
    finally:
        is_stopping.set()
        for thread in threads:
            thread.join()
    print(*outputs, sep="---\n")
    assert all(process.returncode == 0 for process in processes), "a repair has failed"
    records = stubs[3].Read(log_pb2.ReadRequest(group=1, max_records=16_384), timeout=10).records
    logged_count = sum(record.delta < 0 for record in records)
    assert logged_count == 1, f"the log has {logged_count} reversals"

false_count = sum("  reverse " in line and "order=valid" in line for output in outputs for line in output.splitlines())
report_result(
    "no valid payment is reported as reversed",
    f"{false_count} valid payments are reported as reversed, and the log has only the reversal of the lost one",
    false_count == 0,
)
