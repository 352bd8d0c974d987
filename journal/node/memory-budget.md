# One memory budget

## Problem

`memory_budget_mb` was documented as the node's memory, but storage divided all of it. A container limit could not be derived from it, and
the default of 953 MiB ignored the cgroup.

## The division

`MemoryPlan` gives the process 32 MiB, and calls twice the client buffers, which are a sixth of the budget. Storage gets the rest. The default is half of the
memory of the machine or the cgroup, since reads need the page cache. It is capped at 1,536 MiB, which leaves storage and the buffers about what they had. A default
that grows with a large machine was rejected, because a node cannot know how many others share it.

## The allocator

The division was not enough. A counting allocator showed 15 to 25 MiB of live blocks in a node with 175 MiB resident. mimalloc serves blocks of 84 to 512 KiB from
pages of 4 MiB, one for each thread and size class, and a node has up to 20 threads.

Peak resident MiB in `memory_exceeds_budget`, with a budget of 128, from development builds on a busy machine:

| Variant | Runs |
|---|---|
| Before | 206, 214, 224, 225 |
| The division alone | 149 to 217 in eight runs |
| And purging at once, or after 10 ms | 167, 175, 181; 173, 178 |
| And those blocks from glibc, or all larger ones too | 169, 173; 163, 164 |
| And those blocks rounded up to 513 KiB | 150, 172 |
| And mimalloc built without those pages (`.cargo/config.toml`) | 112 to 166 in 26 runs |
| That, and a purge every 33 ms instead of 200 at this budget (chosen) | 98 to 130 in 36 runs |

Node CPU time per append in µs, alternating, at a load average near 100. Large records cost more in all three pairs, but the noise is as large, so this needs a quiet machine.

| Workload | With those pages | Without |
|---|---|---|
| `peak` at 50,000/s | 26; 53; 25 | 27; 28; 36 |
| `records-256k` at 200/s | 5,738; 4,512; 4,430 | 6,262; 7,368; 8,589 |

## Limits

The budget is a division of limits, and no allocation fails at it. Idle connections and the state of each replica are not counted.

## Seven days of keys

The cap of 1,536 MiB gave the filters 186 MiB, or 150 million keys, and the user's node has about 700 million after seven days. Scaling
every share would have needed a budget of 5.5 GB, most of it for caches and memtables that fill under load. So the next 1,024 MiB of any
budget go only to filters, and the default includes them.

## Threads

Under transfers, a counting allocator showed 17 to 35 MiB of live blocks in a node with 100 to 154 MiB resident. 30 MiB were the development build's code, and
nearly all the rest was in mimalloc's arena. The total rose with the number of threads: 118 MiB with 26, and 165 with 46.

Peak resident MiB of two nodes with a budget of 128, under 2,500 transfers/s on a busy machine:

| Variant | Peaks |
|---|---|
| Before, in three runs | 158, 151; 154, 155; 170, 158 |
| `mi_collect` after each job, without and with force | 157, 147; 148, 152 |
| `page_full_retain = 0`, or `page_commit_on_demand = 1` | 157, 149; 158, 150 |
| 4 lookup threads | 101, 102, but 26% fewer transfers with a delay of 1 ms on each read |
| 8 lookup threads (chosen) | 114, 109, and 14% fewer transfers in one run. The script of the bug gave 117, 119 instead of 181, 173, with as many transfers. |

A collection after a job probably fails because the job's result still occupies its pages.
