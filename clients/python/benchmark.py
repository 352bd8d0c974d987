"""Sends payments from one process at a fixed mean rate, and prints their latency from the scheduled time."""

import argparse
import asyncio
import collections
import random
import statistics
import time
import uuid

from twinlog_client import AsyncClient, NewRecord

ACCOUNT_COUNT = 10_000
WARMUP_S = 1


async def measure_payments(endpoints: list[str], rate: int, duration_s: int, record_bytes: int) -> None:
    client = await AsyncClient.connect(endpoints)
    run_id = uuid.uuid4().hex[:8]
    receipt = random.randbytes(record_bytes)
    expected_balances: collections.Counter[str] = collections.Counter()
    latencies_s: list[float] = []
    start_time = time.monotonic()

    async def send_payment(payment_id: str, scheduled_time: float) -> None:
        account = f"{run_id}/{random.randrange(ACCOUNT_COUNT)}"
        expected_balances[account] += 1
        records = [NewRecord.add_to_balance(account, 1, minimum=0), NewRecord.put(payment_id, receipt, expires=True)]
        await client.append(records, group=client.find_group(account), idempotency_key=payment_id)
        if scheduled_time >= start_time + WARMUP_S:
            latencies_s.append(time.monotonic() - scheduled_time)

    scheduled_time = start_time
    async with asyncio.TaskGroup() as payments:
        for index in range(rate * (WARMUP_S + duration_s)):
            scheduled_time += random.expovariate(rate)
            delay_s = scheduled_time - time.monotonic()
            if delay_s > 0 or index % 256 == 0:
                await asyncio.sleep(delay_s)
            payments.create_task(send_payment(f"{run_id}-{index}", scheduled_time))
    for account, expected_balance in expected_balances.items():
        [record] = (await client.get([account])).records
        assert record is not None and record.balance == expected_balance, f"{record}, expected {expected_balance}"
    percentiles = statistics.quantiles(latencies_s, n=100)
    print(f"{rate} payments/s: p50 {percentiles[49] * 1000:.1f} ms, p99 {percentiles[98] * 1000:.1f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", required=True, help="HOST:PORT,...")
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--duration-s", type=int, default=5)
    parser.add_argument("--record-bytes", type=int, default=200)
    arguments = parser.parse_args()
    endpoints = arguments.endpoints.split(",")
    asyncio.run(measure_payments(endpoints, arguments.rate, arguments.duration_s, arguments.record_bytes))
