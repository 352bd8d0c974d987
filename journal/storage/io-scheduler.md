# One scheduler for a disk's background I/O

## Problem

Ten sites each had a private pacer, so their rates added up. Only transfers reacted to slow flushes, and only for 14 s.
Jobs slept in their threads on the real clock, so a simulated job ran at one instant, and no test saw the pacing.

## How a job is suspended

| Option | Why not |
|---|---|
| A state machine for each job | Merges, salvages and repairs are nested loops with borrowed state. Each would double in size. |
| A thread for each job, which blocks on a permit | The simulator would start a thread for each of its thousands of jobs per seed, and could not drop one at a crash. |
| Stackful coroutines | Moving them between threads needs `unsafe`. |
| **A future that is pending only at the end of a step** | Chosen. About 30 functions became `async`, and no runtime is involved. |

A step returns to the shard like any job, with the bytes that it has charged. Writers only charge, and the loops around
them yield, so visitors and builders stay synchronous. A job that is dropped between two steps deletes no file, because
in the simulator its successor already uses the directory.

## The policy, and what failed

Each class has a guaranteed rate and a limit, and the disk has one spare rate that goes by priority. The figures are failing
seeds of the simulation in which a peer and a learner share a transfer rate of twice the load.

| Tried | Result |
|---|---|
| Debt as a time, fixed when a step is charged | A step charged at the lowest rate blocked its class for seconds after the rate had risen. A debt now follows the rate. |
| The spare rate falls in each window without a waiting job | Sender and receiver each wait half of the time, so neither reached the limit. The rate now holds for a second. |
| A window is slow if flushes over 3 ms, or twice the mean, fill a tenth of it | 9 of 80 seeds. On a disk with a long tail most windows are slow, and in random seeds a learner never caught up. |
| The time-weighted mean against its own baseline, and a guaranteed rate that grows with the appends | 0 of 80, together with the fix of repeated transfers in `catch-up-by-transfers.md` |
| Checkpoints follow the append rate of the last 10 s instead of 100 ms, so that the memtable absorbs a catch-up | Catch-up p99 32 and 24 ms against 28 and 28. Not kept. |
| `SCHED_IDLE` for the background threads, with the previous row | 20 and 43 ms, the second with 14% of steal. After a cut of 40 s, calls timed out for 5 s, presumably because checkpoints fell behind. Not kept. |

The scheduler by itself did not lower the catch-up p99, because most of that I/O was not background I/O.
