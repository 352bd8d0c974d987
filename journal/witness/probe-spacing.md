# What the probe of a tail epoch must prove, and how it is spaced

## Problem

Each node had a fixed share of `probe_budget`: one probe per 6 ms at 600 nodes, and per 120 ms on etcd. In `many-nodes` most nodes have 8 writes/s
and a few over 100, so the busy ones waited while the witness had capacity left.

## What it must prove

Every other process now seals the holder before it leads, so the holder excludes a clone.

| Property | Needed because | Cheapest proof |
|---|---|---|
| This node reaches the witness after the append | Promise 4 | Any answer |
| The identity has its version | A forced recovery skips the seal if it cannot reach the holder, as in a rack cut. | A linearizable read of the identity |
| The witness has not been restored | A restored register names no holder, so it elects the peer without a seal. | A linearizable read of a key that this node has written |
| No clone has run | Nothing any more | The same read |

| Option | Verdict |
|---|---|
| The empty probe, or a serializable read | Opens a loss window of one record period after a recovery or a restore. |
| The identity alone | Opens that window after a restore. |
| etcd's revision instead of the record | A restored etcd can pass the old revision, by other writes or by `--bump-revision`. |
| Sharing through a node | Removed before (`tail-replicas-in-the-shard.md`). |
| One etcd transaction that only compares both keys | Would halve the requests without TLS, where a read inside a transaction is one flipped bit from a delete. With TLS a probe is one request already. Not built. |
| **The same read, with another spacing** | Chosen. No rule changes, and the model has no clock, so it covers every spacing. |

## Spacing

This is 0.6.0. [batched-reads.md](batched-reads.md) has what replaced it.

A node spaces its probes by four times the queueing delay that it measures, up to its former share. A token bucket was rejected on paper: it does not help a
node whose mean rate is above its share, and those have over 1% of the calls. An explicit `probe_budget`, and S3, keep the fixed share.

The floor remains: N busy survivors on a witness of C reads/s wait N / C between probes. For 1,000 survivors and 10 ms that needs 100,000 reads/s,
which the CAS service has and etcd has not. On a busy machine etcd 3.5 answered 5,000 probes/s at a p99 of 5.4 ms, and 20,000 at 42 ms.

## Result

`many-nodes` shortened to 11 s, three runs on a quiet machine at `7411153f`, in ms. **The targets are missed.**

| Witness | Stall | p99 on one copy | p99 in the last second | Target for p99 |
|---|---|---|---|---|
| CAS service | 603, 1,099, 937 | 70, 34, 35 | 8.2, 13.3, 7.0 | 7 |
| etcd 3.5 | 4,484, 3,159, 2,708 | 285, 154, 170 | 226, 41, 53 | 15 |

The full workload had a stall of 566 ms and a p99 of 10 ms on the CAS service at `f3d1865f`. This run does not separate the spacing from the failover to one rack or from T9, whose record write precedes each
group's first command and keeps the fixed spacing. The short cut overweights those first commands. The nodes made about 17,000 record writes on the CAS service, or about five per survivor and second of the cut.
