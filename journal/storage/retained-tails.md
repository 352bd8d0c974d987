# Retained tails

## Problem

A holder kept only the last batch, in memory and in every manifest. It showed a rollback of the survivor, but each write on one replica was still lost with one disk.
A day of the user's load is 24 GB per holder, in 7 to 13 tails. A test machine has 1,000 tails per holder.

## Storage

Only the last option was built. The sizes are calculated for 24 GB in 750 checkpoints.

| Option | Result |
|---|---|
| A tail as a log-only replica | It would inherit merges, the scrub and the moves out of sparse files. But a replica applies its entries, indexes their keys and is repaired from a peer, and its log cannot grow backwards. Each of those parts would need an exception. |
| A file per tail | 1,000 flushes per checkpoint. |
| Segments in shared files, listed in the manifest | 750,000 segments without merges, or 170 MB of memory. Merges would write twice what is almost never read. |
| **One file per checkpoint, and a backward chain per tail** | 60 kB in the manifest. The first read of a tail follows up to 750 links. |

- Uncommitted entries go to the file too, since a tail is never truncated. So a checkpoint frees all memory of tails, and the holder needs no limit of its own:
  it withholds the link's window as a follower does. Before, it sealed the tail at a sixteenth of its memory, which cost a fence per group.
- The manifest takes the *files* from the current state, and the *tails* from the last checkpoint. Otherwise only a checkpoint could free the space that it needs.
- At the budget a tail drops everything committed, and not its oldest file. A sliding window would still repair a survivor from a recent copy, but needs each tail's position at the end of each file.
- A long-lived tail keeps the dead parts of its files. They count against the budget, which therefore covers a day of all writes, and not of the live ones.
- A heal frees all files at once. At the pace of compaction, four holders on one device with `discard` would take a quarter of its time, by calculation from 1 ms per MB. So they get the pace of the scrub.

Retention removed a detection. A restored survivor used to lack the base, and now found its log continued, so two tests saw it elected without having been marked old.
The tail now stores the commit position, and a survivor that lacks it is old.

## Keeping the protection across epochs

Only the tail that the register names counts, and a new one starts at the commit position. A backfill of a day takes 13 minutes at 30 MB/s.
So with a backfill alone, a crash of the survivor would remove the protection just when its disk is most suspect.

| Option | Result |
|---|---|
| Keep the old tail, and let a candidate join several | The register names one holder, so a candidate would have to search the cluster. It does not help if the old holder leaves. Not built. |
| **The new tail adopts an earlier one on its holder** | One WAL record, because chains are immutable. |
| **For a planned change, the leader first copies the tail to the next holder** | One message without a reply. If it is lost, the adoption fails, and the backfill follows. |

After a *failure* of the holder, the gap until the end of the backfill remains. The status and the replies show it.

A copy that is made while a checkpoint runs must take over that checkpoint's file. A recovery copies the chain of the manifest, so it needs the file even if the running process has the entries in memory.

## CPU

In a profile of a surviving node at 100,000 payments/s on a busy machine, `Holder::handle_request` and `TailTable::apply_write` together took 1.3% of the samples.
The leader's side took more: 1.2% for comparing the replica's status around each acknowledgement and probe. Those two inputs now skip that in a committed solo epoch, as a peer's acknowledgement does.
The gain was not measured by itself.

## Measurements

One run on a busy machine, with one group and `memory_budget_mb = 256`: 16 clients appended 1,000 values of 1 MB in 12 s with no change of holder, whose memory peaked at 149 MB.
After the survivor was killed, the restarted peer took over from that tail in 6.4 s, and peaked at 137 MB.

The latency targets are not shown. A shortened `authorizations-rack-cut` on a quiet machine, with a cut of only 2 s, had a p99 of 9.5, 16.2 and 10.7 ms on one replica, against 6.5, 7.2 and 6.8 while healthy.
Two runs of `holder-failures` at 50,000 payments/s on an overloaded machine stalled for 306 and 524 ms with a paused holder, and for 1 s with a killed one.
In both, calls failed 2 to 3 s after the kill, and other holders were replaced too. Whether the machine or the backfill caused that is not known.

In the simulator, with 1,500 groups on 6 nodes and a witness delay of 2 ms, all groups of a leader had fenced again 106 ms after the pause of its holder, three times in a row.
So the timers and round trips meet the target of 200 ms. The simulator charges no CPU time, and a quiet machine has not confirmed that figure.

A tail that has protected entries is [no longer trimmed](../bugs/tails/tail-gives-up-protected-entries.md) at the budget.
