"""Sends payments or transfers from one process at a mean rate, and prints their latency from the scheduled time."""

import argparse
import asyncio
import collections
import functools
import gc
import random
import statistics
import time
import uuid

from twinlog_client import AppendReply, AsyncClient, Credit, NewRecord, Transfer, TwinlogError

ACCOUNT_COUNT = 10_000
WARMUP_S = 1


async def measure_payments(
    endpoints: list[str], rate: int, duration_s: int, record_bytes: int, uses_tasks: bool, uses_transfers: bool
) -> None:
    client = await AsyncClient.connect(endpoints)
    run_id = uuid.uuid4().hex[:8]
    receipt = random.randbytes(record_bytes)
    latencies_s: list[float] = []
    payment_count = rate * (WARMUP_S + duration_s)
    errors: list[TwinlogError] = []

    def record_result(scheduled_time: float, result: AppendReply | TwinlogError) -> None:
        latencies_s.append(time.monotonic() - scheduled_time)
        if isinstance(result, TwinlogError):
            errors.append(result)

    async def await_payment(
        records: list[NewRecord], transfer: Transfer | None, group: int, payment_id: str, scheduled_time: float
    ) -> None:
        reply = await client.append(records, transfer=transfer, group=group, idempotency_key=payment_id)
        record_result(scheduled_time, reply)

    accounts = random.choices([f"{run_id}/{number}" for number in range(ACCOUNT_COUNT)], k=payment_count)
    expected_counts = collections.Counter(accounts)
    # Otherwise a full collection would visit the benchmark's own lists, which takes tens of milliseconds.
    gc.freeze()
    scheduled_time, start_cpu_s, start_process_s = time.monotonic(), time.thread_time(), time.process_time()
    async with asyncio.TaskGroup() as tasks:
        for index, account in enumerate(accounts):
            scheduled_time += random.expovariate(rate)
            delay_s = scheduled_time - time.monotonic()
            if delay_s > 0 or index % 64 == 0:
                await asyncio.sleep(delay_s)
            group, payment_id = client.find_group(account), f"{run_id}-{index}"
            records, transfer = [NewRecord.put(payment_id, receipt, expires=True)], None
            if uses_transfers:
                credit = Credit.to_account(f"payee-{accounts[index - 1]}", 1)
                transfer = Transfer.from_account(account, [credit], minimum=None)
            else:
                records.insert(0, NewRecord.add_to_balance(account, 1, minimum=0))
            if uses_tasks:
                tasks.create_task(await_payment(records, transfer, group, payment_id, scheduled_time))
            else:
                callback = functools.partial(record_result, scheduled_time)
                client.submit_append(records, callback, transfer=transfer, group=group, idempotency_key=payment_id)
    while len(latencies_s) < payment_count:
        await asyncio.sleep(0.01)
    cpu_us = (time.thread_time() - start_cpu_s) / payment_count * 1e6
    process_us = (time.process_time() - start_process_s) / payment_count * 1e6
    assert not errors, f"{len(errors)} payments have failed, the first with {errors[0]}"
    for account, count in expected_counts.items():
        expected_balance = -count if uses_transfers else count
        [record] = (await client.get([account])).records
        assert record is not None and record.balance == expected_balance, f"{record}, expected {expected_balance}"
    percentiles = statistics.quantiles(latencies_s[rate * WARMUP_S :], n=100)
    latencies = f"p50 {percentiles[49] * 1000:.1f} ms, p99 {percentiles[98] * 1000:.1f} ms"
    kind = "transfers" if uses_transfers else "payments"
    print(f"{rate} {kind}/s: {latencies}, {process_us:.1f} us of the process for each, {cpu_us:.1f} in the interpreter")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", required=True, help="HOST:PORT,...")
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--duration-s", type=int, default=5)
    parser.add_argument("--record-bytes", type=int, default=200)
    parser.add_argument("--tasks", action="store_true", help="await `append` in a task, instead of `submit_append`")
    parser.add_argument("--transfers", action="store_true", help="pay an account of any group")
    arguments = parser.parse_args()
    endpoints = arguments.endpoints.split(",")
    asyncio.run(
        measure_payments(
            endpoints,
            arguments.rate,
            arguments.duration_s,
            arguments.record_bytes,
            arguments.tasks,
            arguments.transfers,
        )
    )
