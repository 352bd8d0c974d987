# Measuring and checking transfers

## The checker

A trial balance of 0 is weak evidence: a credit to the wrong account passes it. So the checker works from the logs. It compares each append with its call, matches each
credit with its outbox record, and recomputes each snapshot at its logical time. A snapshot is kept as one additive digest per group, which needs no map of balances.
15 mutations of a recorded history each produce their violation (`faults/transfers.rs`).

Five builds without one rule each ran 7 s through a crash and a rack cut. The unchanged build had no violation.

| Build | Violations |
|---|---|
| Applies a repeated credit | 287 |
| Decides a transfer without the uncommitted entries | 4,354 |
| Keeps the remainder of a hold | 366 |
| The snapshot applies records beyond its logical time | 106 |
| The snapshot counts the last received credit as in transit | 162 |

Credit latency and backlog come from the records' timestamps. `credit_wait_ms` would change the load, and the status is sampled only each second.

Each transfer also logs a receipt of `record_bytes`, as a payment does. Captures and voids come on top of the rate, so 150,000/s are 164,000 calls/s.

## Results

Single runs of 12 s without faults or snapshots, on a quiet machine with 32 cores and 8 nodes, at `5f78449c`. Payments have the same keys and sizes.

| Rate | Transfer p99 | Credit p99 | Node CPU per call | Payment p99 | Its CPU |
|---|---|---|---|---|---|
| 75,000 | 6.3 ms | 7 ms | 156 µs | 4.0 ms | 98 µs |
| 110,000 | 11.1 ms | 12 ms | 118 µs | | |
| 150,000 | 133 ms, 1,113 failed | 93 ms | 82 µs | 5.5 ms | 68 µs |

Trial balances of 2 million accounts, one after another at 75,000/s, took 3.4 to 5.0 s, and 1.7 s without load.

| Whole `transfers-rack-cut` | 75,000/s, no snapshot | 150,000/s |
|---|---|---|
| p99 healthy, solo, catching up | 6.5, 67, 156 ms | The timeout |
| Failed calls | 406 | 25% |
| Paired after the cut | 9.4 s | 39 s |
| Most pending credits; backlog after the pairing | 12,253; 0 ms | 504,200; 0 ms |
| Latest expiry | 965 ms | 6.0 s |
| Trial balance under load | | 59 s |

No run had a violation.

## The limit is the shard's thread

At 150,000/s all eight shard threads are saturated, at 49 µs per call, while 14 cores are idle. In a rack cut one rack leads every group, so four threads do all the work of leaders
and holders, and 75,000/s already saturate them.

The profile is flat. On a busy machine, after the prefetches of `7ade7529`, deciding a transfer took 21% of the thread, applying deliveries 10%, channel messages 5% and expiries 5%.
Spread over those, key lookups took 9%, allocations 9% with no caller above 0.8%, and copies 6%. The guess that a few allocations or copies dominate was wrong.

Local changes may close the healthy gap of about 30%. The solo phase needs over twice the capacity, so it needs several shards per node, or more nodes.

## What payments pay

`shard_bench --batch 16 --groups 1000` before and after `f4754b9a`, five alternating runs on a busy machine: the leader took 5.25 µs (4.59 to 5.47) and then 5.75 (5.17 to 5.82), the follower
1.49 (1.29 to 1.52) and then 1.69 (1.48 to 1.70), with equal allocations. The ranges overlap. The medians differ by 1% of a payment's node CPU, but by 10% of the shard's own.
