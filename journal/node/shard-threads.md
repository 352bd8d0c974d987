# Beyond one shard thread

**Not built.** Nothing was run for this design. `≈` marks an estimate. Measurements are from `transfer-benchmark.md` (single runs),
`transfer-channels.md`, `poll-pacing.md` and `docs/performance.md`.

## Problem

Eight shard threads saturate at 150,000 transfers/s, which are 164,000 calls/s at 49 µs. In a rack cut, four saturate at 75,000/s.
Payments saturate at 540,000/s against a target of 700,000, and cost 65 µs at 150,000/s against 35.

## Do 32 cores suffice?

One thread holds a p99 of 10 ms up to ≈13,000 transfers/s or ≈50,000 payments/s. A node takes 1.8 cores at 13,750 transfers/s, and still 1.6 at 9,400,
because its batches shrink. Transfer clients and the witness take ≈5 cores, and payment clients 15 µs per call.

| Target | Shards | Cores in all |
|---|---|---|
| 150,000 transfers/s, healthy | ≈12 | ≈26 |
| Also in a rack cut | ≈12 per rack | ≈26 in the cut, ≈29 to 41 before it |
| 700,000 payments/s | ≈14 | ≈33 |

Only the first clearly fits. Two shards per node would still saturate in the cut. Every further thread raises the CPU time per payment, so 35 µs conflicts with these targets:
pacing at 2 ms reaches only 48 µs, with a p99 of 8 ms.

## Options

| Option | Capacity per node | CPU per call | Engineer hours |
|---|---|---|---|
| A. Two shards, one WAL | ≈1.7 times | ≈+30% | ≈40 |
| B. Two shards and WALs, one node ID | ≈1.9 times | ≈+45% | ≈25 |
| C. Twice the nodes, as processes | ≈1.9 times per machine | ≈+45% | Exists |
| D. Stages on other threads | ≈1.1 to 1.2 times | ≈+10% | ≈8 |
| E. Less work per transfer | ≈1.2 times | ≈−10% | ≈4 |

The 45% is a payment's increase when the rate per node halves, from 68 to 98 µs.

| Part | A | B |
|---|---|---|
| Rollback guard | One, whose stamps and confirmations cross threads | A record per shard. One shard's verdict must stop both. |
| Restart marker | One, with a shared write sequence | One per WAL. A partial restore is a new fault. |
| Failure detector | One shard's heartbeats hide the other's stall. | Per shard, but takeover and readiness are per node. |
| Peer links | Frames are split and merged, and windows shared. | Per shard, with a new handshake |
| Tails | Routed by group, with a shared budget | The holder's storage ID differs by group. |
| Clients | Unchanged. The node splits batches and channel messages. | The same |
| Format 4 data | Two manifests share data files and WAL recycling. | An offline split, or a rebuild from the peer |
| Rolling upgrade | One shard until version 5 is finalized | The same, and every register names a storage ID. |

Both change R10 and R17, and need new model checks and a simulator with several shards. C changes no row. Hosting its nodes in one process would only
add shared crashes, signals and allocator settings.

In D, gRPC already has a thread. Peer sockets are ≈5% of the shard's thread, channel messages 5%, and applying with indexing ≈11%. The next decision reads that index,
so moving it needs a lock or a larger overlay. Each hand-off costs a wake-up of 10 µs.

In E, lookups, allocations and copies are 24% of the thread, and expiries 5%. Halving them saves ≈15%. `shard_bench` needs only 21 to 26 µs for both replicas, so
half of the 49 µs is unexplained, and may offer more.

## Recommendation

Choose C and E. Eight nodes would then hold ≈125,000 transfers/s, and ≈60,000 in a cut. **The targets stay missed on the unchanged workloads.**
Reconsider B only if operators cannot run several nodes per machine. A production node leads 250 writes/s.

| Engineer | Step | Files |
|---|---|---|
| 1 | Prefer holders on another machine. | `twinlog-proto/src/metadata.rs`, `docs/reference/deployment.md` |
| 1 | Measure copies of both workloads with 12, 16 and 24 nodes, also with `client_threads = 0`. That tests the estimates of B too. | `docs/performance.md` |
| 2 | Alternate with 0.4.0, which completed 780,000 of 900,000 payments/s. Bisect any regression, starting with the fair queue and pacing. | Node: `event_loop/call_queue.rs`, `runtime.rs`, `client_threads.rs` |
| 2 | Profile a saturated node against `shard_bench`. Prefetch for expiries and settlements. | Shard: `shard/prefetch.rs`, `shard/channels.rs` |
| 3 | Reuse buffers and inline `RowKeys`, from 17 allocations to ≈6. | State machine: `ledger/{rows,transaction,transfer}.rs` |
| 3 | Read a balance without building its record. Reuse the prefetch's key hashes. | Storage: `storage/reads/keys.rs`, `storage/api/prefetch.rs` |

## Traps

- The holder is the rack's next node ID, often on the same machine. Credits count its tail as a second copy (X3), so losing that machine in a cut breaks conservation.
  A new choice must spread the tails, and keep the rack connected for takeover notices.
- More nodes multiply flushes on a shared disk, and channel messages grow with the square of their number.
- Keep the rows of channels in the index. Omitting them saves ≈3%, but a missed `received` row applies a credit twice.
- A refused transfer leaves records in its buffer, so clear it before reuse. Commands must stay identical, byte for byte.
- A direct balance read must still see uncommitted entries, trims and lost keys.
- `fail_over_to_one_rack = false` halves the load in a cut, but stops credits between the racks.
- A faster iteration takes smaller batches, so compare saturated rates, not CPU time at a fixed rate.
