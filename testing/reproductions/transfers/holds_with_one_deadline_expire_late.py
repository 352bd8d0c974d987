# Expected failure: the bug is open.
"""If many holds of one group have the same deadline, most amounts return over a second after it.

Steps:
1. Open 200,000 holds of 1,000 accounts in one group, with timeouts that end at the same time. --control opens 1,000.
2. Send 50 payments per second to that group, and poll the metric of open holds across the deadline.
3. Read the `expired_hold` records.

Expected: each amount returns within a second of its deadline, and the trial balance is 0. Duration: about 50 s.
"""

import threading
import time

from command_support import run_twinlog
from ledger_support import create_stubs, create_transfer
from support import (
    IS_CONTROL,
    LocalCluster,
    append_with_retries,
    create_payment,
    get_leader,
    get_unix_ms,
    log_pb2,
    report_result,
    wait_until,
)

HOLD_COUNT, BATCH_SIZE = 1000 if IS_CONTROL else 200_000, 500

with LocalCluster(2, 1) as cluster:
    stubs = create_stubs(cluster)
    leader_id = get_leader(stubs[0])
    stub, deadline_ms = stubs[leader_id], get_unix_ms() + 3000 + HOLD_COUNT // 8
    for first_index in range(0, HOLD_COUNT, BATCH_SIZE):
        calls = []
        for index in range(first_index, first_index + BATCH_SIZE):
            hold = log_pb2.NewHold(id=b"hold-%d" % index, amount=5, timeout_ms=deadline_ms - get_unix_ms())
            request = create_transfer(hold.id, 0, b"account/%d" % (index % 1000), new_hold=hold)
            calls.append(log_pb2.Call(id=index, append=request))
        replies = [reply for batch in stub.Batch(iter([log_pb2.BatchRequest(calls=calls)])) for reply in batch.replies]
        for reply in replies:
            if reply.HasField("error"):
                append_with_retries(stubs, calls[reply.id - first_index].append)
    assert get_unix_ms() < deadline_ms - 1000, "the holds were not opened 1 s before their deadline"
    first_offset = stub.Get(log_pb2.GetRequest(group=0, keys=[b"a"]), timeout=5).end_offset
    time.sleep((deadline_ms - get_unix_ms()) / 1000 - 1)
    latencies, is_finished = [], threading.Event()

    def send_payments():
        while not is_finished.wait(0.02):
            start_time = time.monotonic()
            append_with_retries(stubs, create_payment(0, key=b"other"))
            latencies.append(time.monotonic() - start_time)

    payer = threading.Thread(target=send_payments)
    payer.start()
    time.sleep(2)
    wait_until(lambda: cluster.get_metrics(leader_id)["open_holds"] == 0, 60)
    is_finished.set()
    payer.join()
    delays, request = [], log_pb2.ReadRequest(group=0, from_offset=first_offset, max_records=16384)
    while records := stub.Read(request, timeout=10).records:
        request.from_offset = records[-1].offset + 1
        delays += [r.timestamp - r.system.expired_hold.deadline_ms for r in records if r.system.expired_hold.id]
    summary = run_twinlog(
        "scan", "--all", "--summary", "--prefix", "account/", "--timeout", "30s", cluster=cluster
    ).stdout
report_result(
    f"{HOLD_COUNT} holds expire at most 1000 ms late, total 0",
    f"{len(delays)} holds expire {min(delays)} to {max(delays)} ms late, {sum(delay > 1000 for delay in delays)} of them "
    f"over 1000 ms; slowest payment {max(latencies) * 1000:.0f} ms; {summary}",
    len(delays) == HOLD_COUNT and 0 <= min(delays) and max(delays) <= 1000 and summary.split()[-1] == "0",
)
