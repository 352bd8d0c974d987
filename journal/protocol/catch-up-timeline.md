# What delays payments in a catch-up

## Method

A temporary build of 9311cefd summed the parts of the shard's loop, the storage jobs and the witness calls for each 5 ms. Figures are single runs of shortened
`authorizations-*` workloads on a quiet 32-core machine, without LTO. Latencies are in ms.

## After a cut of 10 s

| | Healthy | One copy | Catch-up | Catch-up with `transfer_mb_per_s = 100` |
|---|---|---|---|---|
| p99 | 6.9, 5.9 | 7.5, 7.6 | 15.3, 11.6 | 10.7 |
| The shard's thread is busy | 60% | 70% | 83 to 94% | 78 to 92% |
| Mean flush | 0.55 | 0.6 | 0.9 to 1.9 | 0.8 to 1.1 |
| Background I/O of eight nodes (MB/s) | 120 to 170 | 90 to 150 | 750 to 900 | About 600 |
| Paired after (s) | | | 1.9, 1.8 | 3.0 |

- No single event causes the tail. Every 100 ms of the catch-up has a p99 of 10 ms or more, and the first ones after the pairing have 6.
- Transfers have their full rate from the first 100 ms on. That matches their guaranteed rate, which does not yield to slow flushes.
- Sends and the start of jobs grow from 10% of the thread to 14 to 22%. The benchmark's own status polls take 4%.
- A run with transfers from 2 KiB had 7% of steal, and shows nothing. A rebuild with 3% had a p99 of 15.0, and flushes of 1.4 to 2.0.

## After a hung rack

The four survivors are 91% busy before the catch-up starts. Its p99 was 34.7 and 27.8: 49 and 41 in the first 100 ms, and then mostly 10 to 20. These
intervals decide the figure of the whole workload. By reading, a resumed node has neither solo nor fenced replicas, so it resynchronizes all groups at once, and each of its
messages ends the survivor's delay (`heal-storm.md`).

The stall was 248 and 234. The survivors' own fences had succeeded at 80 ms, and the reads at 100. But the stage `Campaigning` never began. It requires a moment without any fence, and
followers with a call are elected from 90 ms on, and then fence too. So each other group campaigned at its first call, until 290 ms. Iterations took up to 17 ms meanwhile, and up to 31 in another run.

## On a busy machine, with 10 to 20% of steal

| Workload | Stall |
|---|---|
| `holder-failures` at 50,000 payments/s, with a paused holder that has no replica | 170 ms |
| `rack-cut-limited-witness` | 4.6 s |
| `rack-cut-saturated-witness` | 13.2 s |

In the last, a node's record writes are consecutive: most from 7.1 to 10.1 s after the cut, and from 10.1 to 13.1. On a slow store `get_probe_time` sends no probe beside a write for which a commit waits.
So an entry that is logged just after 7.1 s probably waits for both.

## Changes

These were written, but are not merged. They passed 2,000 simulated seeds together. **None was timed.**

1. The benchmark requests no status within 10 ms of a reply with one copy. That changes only the load generator.
2. A node that keeps its leaders remembers that its own fences have succeeded, so later fences do not block `Campaigning`.
3. The guaranteed rate of transfers is the larger of its two terms instead of their sum. By calculation, that is about the rate of the last column above.

Not tested: pacing the resynchronization of a resumed node, and a probe beside a write in flight if no further write is requested.
