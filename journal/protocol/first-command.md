# The first command of a tail

The rule is T9 of [protocol.md](../../docs/internals/protocol.md#tail-replicas). A is the survivor, B its peer and H the holder.

## Problem

A tail that starts without a command acknowledges its first one only after a write of H's record. At 600 nodes that was the last wait of 57% of the slowest commits on one copy.
The write stood in three queues: behind the call spacing (20 ms at 2,000 nodes, and 400 ms on etcd), behind any read or background write of the same tail, and behind the node's write in flight.
A's own write for the epoch's first entry (T2) waited for the spacing too.

## No write ahead of need can replace it

Compare two runs in which A fences and later fails for good. In one it writes nothing, and B must take over by itself. In the other it acknowledges a write, H is then reverted to the moment before it, and B must not.
Unless something outside A and H has changed between that write's arrival and its acknowledgement, B sees the same in both. So each design either writes after the command, or gives up one of the two promises for some time.

| Option | Verdict |
|---|---|
| No gate | Loses the write in the second run. |
| Every tail of a cut starts with a command | Idle groups lose their takeover. |
| One write of H at the fences marks all its tails as having a command | The same. Without the mark, it shows no copy that is taken after it. |
| Only groups with a recent write start so, and return to the gate when they stay idle | Safe if each append says which state A assumes. But a group that has written nothing since its fence waits for an operator if A fails in that time. That trades availability for speed. |
| A note in the memory of a fourth node, and the record later | Opens a window for two reverted nodes. |
| A flag in the register, or a key per tail | No write in flight to wait for, but one CAS per group without sharing, and reads of idle groups need the register. |
| Save the next stamp while a write is in flight | Saves one flush, and only after a collision. Not built. |
| **Keep the write, and take it out of the queues** | Chosen. No window and no takeover changes. |

## Decision

- `RollbackGuard::expedite_write` lets a write skip the call spacing, and replace a read in flight. Only writes that an epoch needs once use it, so the store gets at most two for each fence, and one for a takeover. A node still has one write in flight, which bounds the queue in a saturated store.
  S3 and an explicit `probe_budget` keep their spacing, since they pay for each request.
- The gate has one call of each purpose in flight. Only the confirmation of the first command's own write ends it.
- **One wait remains:** the node's write in flight. [Pipelining](pipelined-record.md) would open a window.
- The four writes per period of a survivor with a tail stay, because they bound the window of a reverted survivor.

## Result

`twinlog-sim benchmark --leader-rack a`, a rack cut, one seed each, after the batching of record reads. Times are simulated ms. *Spaced* only disables `expedite_write`. *No gate* is unsafe, and shows the most that any design could gain.
The takeover phase is about the first second, and one copy the 0.5 to 1 s after it.

| Run | Variant | Stall | One copy: p50 / p99 | Survivors' record writes: takeover + one copy |
|---|---|---|---|---|
| 600 nodes, 5,000/s, etcd | Spaced | 777 | 11.6 / 118 | 1,302 + 915 |
| | **Built** | 783 | 11.8 / 43 | 1,434 + 935 |
| | No gate | 723 | 9.2 / 39 | 618 + 445 |
| The same, CAS service | Spaced | 145 | 7.7 / 18.6 | 2,858 + 1,607 |
| | **Built** | 139 | 7.7 / 18.7 | 2,822 + 1,629 |
| | No gate | 139 | 7.3 / 17.5 | 1,199 + 1,190 |
| 600 nodes, 150,000/s, etcd | Spaced | 816 | 47 / 136 | 847 + 262 |
| | **Built** | 820 | 41 / 124 | 919 + 279 |
| | No gate | 767 | 57 / 156 | 628 + 149 |
| 2,000 nodes, 20,000/s, CAS service | Spaced | 821 | 31 / 100 | 5,956 + 4,645 |
| | **Built** | 822 | 29 / 93 | 6,029 + 4,741 |
| | No gate | 763 | 16 / 84 | 2,505 + 1,000 |

- The spacing mattered only on etcd with spare capacity, where p99 is now within a tenth of the limit. In the other slow runs the store is saturated, and the gate costs 7% of the stall.
- **The number of writes did not fall.** It is one per group that is idle at its fence, less those that share one. At the user's rate most groups have a waiting write, and the gate adds 300 writes.
- At 2,000 nodes with 0.5 writes per group and second, those writes saturate the CAS service for the first seconds. Over 8 s on one copy, p50 was 9.1 against 7.6 healthy, and p99 96. Cheaper record writes in the store are the next step there.
- The overlap of a tail's calls was not measured by itself, because that benchmark has no reads and no seals. The simulated store does not defer periodic writes, behind which a first command can wait for 20 ms while nothing else writes.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The purpose. `first_writes_after_a_cut_do_not_wait_for_the_call_spacing` tests it. |
| One copy with a tail | A change of holder is a new epoch, and gains the same. A leader without a holder keeps the spacing. |
| A move or rebuild | A prefilled or adopted tail has the same gate. |
| A forced recovery and its repair | No change. Each write still reads the store's identity. |
| Backup and restore | A seal's write keeps the spacing. A client's write or read no longer waits behind it, which two scripted tests check. |
| Retention | A trim is a command, and so one more urgent write per epoch at most. |
| A full disk | A full holder seals the tail before any gate. |
| Access lists | No new key. |
| A wrong clock | Only monotonic timers. |
| The rolling upgrade | No message or stored value changes, and each node gains by itself. |

## Checks

The model performed a holder's record calls together with its flush, so no two could overlap. They are now steps of their own, and a new property requires after every step that the record shows each copy of an empty tail that lacks a commit.
That needs no campaign: `tail-overlapping-calls` has 6,303 states, where the same race through an election did not finish in ten minutes. It catches `end-the-gate-at-an-earlier-call` and `take-a-read-for-the-write-of-a-background-command`.
