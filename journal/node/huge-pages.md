# Huge pages

## Problem

p99 had spikes without a slow disk call, worst while memory grew: in the first run on a machine, and after a heal.
Timing each call into the shard showed about seven stalls of 8 to 10 ms per second and node. A memtable that grows by
12 MB/s touches six huge pages per second, and mimalloc asks for huge pages. A virtual machine that returns free memory
to its host pays for all 512 pages of each at once.

## Options

payments.toml for 6 s, alternating, on such a machine with 32 cores, shortly after other load had ended:

| Allocator setting | Stalls above 5 ms, all nodes | p99 (ms) | Largest node (MB) |
|---|---|---|---|
| Default | 425, 457, 393 | 37.2, 29.1, 22.5 | 259 to 280 |
| No huge pages (chosen) | 8, 13, 17 | 6.0, 9.8, 13.2 | 147 to 162 |
| No huge pages and no purging | 46, 1, 4 | 55.9, 26.9, 11.1 | 181 to 183 |

The same comparison on a busy machine showed nothing. An earlier one (`node-speed.md`) rejected the setting, because it
ran on a machine that keeps its memory, where a fault is cheap. Both kinds exist in production, and the worse case decides.

On a machine that keeps its memory, three alternating full-length runs showed no clear change of p99 on payments.toml
(12.0, 4.8, 6.5 ms before and 6.2, 6.8, 6.1 after), and about 90 MB less memory. In separate sets of three runs there, the
longest stall of rolling-stop.toml went from 426, 46, 98 ms to 35, 31, 32, and the solo p99 of rack-cut.toml from 8.2, 8.9,
8.0 ms to 14.1, 15.3, 9.4. Those two pairs did not alternate, so neither is established as an effect of this change.

The build only stops asking for huge pages. A kernel with `transparent_hugepage=always` still uses them.

## Populating ahead of use

With the shard's cache misses prefetched (`commit-path.md`), a fifth of its samples were on the prefetch instructions
themselves, which wait only for the TLB. The stalls above came from who takes the fault, not from huge pages. So a thread
of its own now takes the faults, before the allocator reaches those addresses.

| Three alternating runs | p50 (ms) | p99 (ms) | Background CPU (µs) | Largest node (MB) |
|---|---|---|---|---|
| peak-payments.toml for 6 s on a quiet machine | 9.2, 5.3, 4.8 | 136, 104, 105 | 4.3, 4.1, 3.9 | 481 to 490 |
| The same, with 640 MiB populated at the start by a preloaded library | 4.9, 5.3, 3.8 | 12.3, 15.9, 9.8 | 3.7, 2.8, 3.2 | 689 |

Nearly all of that p99 was one second, in which the key cache was copied (`commit-path.md`). The other seconds had 8 to 21 ms
against 8 to 20. The committed thread was timed only on a busy machine, with two nodes at 100,000/s and before the cache was
fixed: p99 4.4 and 8.6 ms against 90. After that fix, three pairs on an overloaded machine
were noise, and on three 8-core machines, populating small pages gave a p99 of 4.6, 25 and 24 ms against 5.5, 20 and 24 with huge
ones. `--set storage.memory_budget_mb=890` turns the thread off, for a comparison with 900. In the shard's benchmark, huge pages took the
leader from 6.5 and 6.7 µs to 5.3 and 5.8.

On a quiet machine at `f765487`, peak-payments.toml for 10 s shows a small gain outside the range, so the thread stays:

| Three alternating runs | p50 (ms) | p99 (ms) | p99 at the leader (ms) | Node CPU (µs) | Largest node (MB) |
|---|---|---|---|---|---|
| Off (890) | 3.9, 3.8, 3.7 | 8.5, 8.2, 8.0 | 7.3, 7.1, 7.0 | 37.3 to 37.7 | 365 to 382 |
| On (900) | 3.6, 3.6, 3.3 | 7.9, 7.5, 7.8 | 6.6, 6.3, 5.9 | 37.3 to 37.5 | 626 to 629 |

- It starts only once a node appends 15,000 entries/s for a second, so 600 lightly loaded nodes still fit on one machine. Two earlier rules used the heap's growth, and both were wrong.
  With one step of 2 MiB, nearly idle nodes of a cluster of 1,950 held up to 640 MB. With 8 MiB/s in three checks, 38 of 40 nodes on separate machines populated their heaps at 500 calls/s each,
  105 to 155 s into the run, for 1 to 2.4 s of kernel time. Their p99 did not show it, with a core to spare. Four nodes that do so together on four cores are the suspect for the machines that were silent at full size.
- Each page is advised as huge only while it is populated. Otherwise the shard would take a huge fault after a purge.
- `MADV_COLLAPSE` would need no memory in advance. It was not tried, because it blocks accesses to a page while it copies it.
