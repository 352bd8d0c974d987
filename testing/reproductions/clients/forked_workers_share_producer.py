"""Workers of a forking server each connect a new Python client, as docs/reference/python.md advises, and append deposits.

The parent connects once before the fork, and closes that client. With --control the parent never connects.
"""

import collections
import multiprocessing
import sys

from support import LocalCluster, report_result
from twinlog_client import Client, NewRecord, TwinlogError

WORKER_COUNT, DEPOSIT_COUNT, AMOUNT = 4, 25, 10


def run_worker(endpoints, barrier, results):
    outcomes = collections.Counter()
    with Client.connect(endpoints) as client:
        for _ in range(DEPOSIT_COUNT):
            barrier.wait(30)
            try:
                client.append([NewRecord.add_to_balance("alice", AMOUNT)])
                outcomes["acknowledged"] += 1
            except TwinlogError as error:
                outcomes[error.code] += 1
    results.put(outcomes)


with LocalCluster() as cluster:
    cluster.wait_until_paired()
    if "--control" not in sys.argv:
        with Client.connect(cluster.endpoints) as startup_client:
            startup_client.get_group_count()
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(WORKER_COUNT), context.Queue()
    workers = [
        context.Process(target=run_worker, args=(cluster.endpoints, barrier, results), daemon=True)
        for _ in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()
    outcomes = sum((results.get(timeout=90) for _ in workers), collections.Counter())
    for worker in workers:
        worker.join(10)
    balance = int(cluster.run_command("get", "alice"))

expected_count = WORKER_COUNT * DEPOSIT_COUNT
report_result(
    f"{expected_count} acknowledged deposits of {AMOUNT}, and a balance of {expected_count * AMOUNT}",
    f"outcomes {dict(outcomes)}, and a balance of {balance}",
    outcomes["acknowledged"] == expected_count and balance == expected_count * AMOUNT,
)
