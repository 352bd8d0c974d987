# Open problems

Every known fault, failing seed and missed target, with its figure.

## Speed targets

The median of three runs, with the worst in parentheses, from `release-comparison.md`. Latencies are p99 in ms unless named. A figure with
† is from `f765487`, before `client_poll_interval`. One that names a journal entry is from an earlier build of 0.3.0, and was not repeated.

| Measure | Target | Figure | Result |
|---|---|---|---|
| `many-clients`, healthy and solo | Under 10 | 5.1 (5.3) and 6.6 (6.6), in the first 17 s, without the kill, at `f01af5b` | Met, not repeated |
| The same with `--tls`, 29 s | Under 10, within 3 s of the start | 40 (191) and 60 (198). The run with 0.3% of steal had 6.9 and 9.7. The second second has 9.7 (28) (`front-end.md`). | Missed, except on a quiet host: the threads wait for a CPU |
| Its cut between the clients and a node | Stall of 300, no failed call | With TLS 208 (726, at 8% of steal), none failed | Met |
| `authorizations-rack-cut`, unary at 50,000/s | 10 healthy, 15 solo, stall of 300, no failed call | 6.7 (7.9), 13.6 (21.4), 189 (197) in the cut and 281 (282) in the pause, none failed (`front-end.md`) | Met |
| `peak-payments`, unary at 100,000/s | Under 10 | 15.2 (16.0), for 8 s. The run with 0.1% of steal had 8.6 (`front-end.md`). | Missed, except on a quiet host: the gRPC threads are 75 to 80% busy |
| Payments beside 1,000 subscribers | Under 20, no fence, within the memory budget | Appends in the 2 s of their start: 9.5 (11.7) at the leader, 11.0 (11.4) at another node, 22 (29) at the follower. Earlier runs of 5 s had 11.2 (15.1) there, no fence and 125 MiB (`front-end.md`). | Missed at the follower in those 2 s, cause not measured |
| Twice the capacity | 80% of it succeeds, normal p99 after 2 s | Disk reads 88%. CPU 100%, but 71% for 200 unary clients, and 0 for those without the documented limit. p99 is normal after 2 s (`front-end.md`, busy machine). | Missed for those clients, otherwise met |
| `authorizations-rack-cut`, catch-up | Under 10, paired within 3 s | 12.5 (15.7), paired after 2.2 s (2.3). A revert that has not landed gives 9.6 (10.2) (`catch-up-tail.md`). | p99 missed, pairing met |
| The same with a cut of two minutes | Every second under 10, paired within 30 s | 13 seconds have 11 to 27. Paired after 16.8 s. One run. | p99 missed, pairing met |
| The same while a wiped node is rebuilt | Every second under 10 | Worst second 13.1 and 11.8, in two runs with 5% of steal | Missed |
| A group with a fifth of the load, whose leader hangs | As for the rack cut | 10.8 and 22.7, paired after 2.3 and 2.8 s. Two runs. | p99 missed, pairing met |
| `many-nodes`, solo and catch-up | Under 10 and 20 | 5.1 (6.6) and 9.0 (28), for 19 s (`storms.md`) | Met, but not in the worst run |
| `many-nodes`, stall | 200 in every run | 86 (90), the same runs | Met |
| `many-nodes` on etcd with relays, solo | Under 15 | 19 (24) (`storms.md`) | Missed |
| 500,000 probes/s from 2,000 connections | Under 3 | 1.5 (4.4) with 12 relays (`relays.md`) | Met, but not in the worst run |
| `slow-node` | `slow` within 10 s, under 10 within 60 s, no single-copy acknowledgement | 5 s, 11 s (12), none (`slow-nodes.md`) | Met |
| 600 machines, solo and catch-up p50 over the healthy one | 1.4 | 1.95 and 1.59, one run (`separate-machines.md`) | Missed |
| 600 machines, pairing and failed calls | 5 s, none | 2.2 s, none, the same run | Met |
| `peak-payments`, highest rate under 10 | 800,000/s | 500,000/s has 14 (103), at best 8.4, on a noisy host. Overload at 759,000/s (752,000). | Missed: the shard's thread needs 9 to 13 µs per payment, of 10 |
| Node CPU per payment at 400,000/s | 20 µs | 36.8 (37.5) | Missed: the shard's thread is always busy (19), and gRPC takes 10 to 13 |
| Node CPU per payment in overload | 10 µs | 16.6 (16.8) | Missed: shard 9.3, gRPC 4.5, background 2.3, WAL 0.6 |
| Client and load per payment at 400,000/s | 7 µs | 16.9 (16.9) | Missed |
| `peak`, highest rate under 10 | 600,000/s | 300,000/s has 7.8 (338). 400,000/s has 17 (overloaded), on a noisy host. | Missed: the shard's thread needs 6.5 µs per write, of 6.7 |
| `authorizations`, all 150 s | 4.5, at most 3 seconds at 10 or more | Slices of 2.5 s on a quiet host: 5.2 (5.9). One run of 60 s with 2.3% of steal: 8.3, 6 seconds (`authorization-tail.md`). | Missed |
| The same on 16 cores | Under 10 | Over 20, also at p50 (`authorization-tail.md`) | Missed |
| Bytes written per payment there | 2,000 | 1,964 in that run of 60 s | Met in one shortened run |
| `slow-node` before its fault, node CPU per payment | 350 µs | 705 (953), at best 553, on a noisy host | Missed: 11 context switches, and 338 µs in the kernel |

## Damage, disk space and pairing

- A replica with unknown lost keys is not refilled from a peer that has lost ranges too, or is behind its dropped tombstones.
  Both copies are kept, and the group waits for the operator (`damaged-only-copy.md`). In the seeded storage test, which damages
  both copies, that happened in 14 of 470 seeds.
- An offer has no size, and a refused one is repeated only every 4 s. With a load that keeps the disk nearly full,
  `retention_frees_two_disks_that_filled_in_turn` needs over 30 s in 1 of 100 seeds.
- Writes to the WAL of a full disk can spend the whole reserve. If less than one manifest is free then, and no checkpoint shrinks
  it, the node stays full until it gets space. Seed 2031804 fails so at `5e2cfb4`: 1.3 KB/s of entries, probably time marks, took
  the reserve of 64 KiB while the disk was full. Logging fewer marks on a full disk was not tried.
- Seed 1328352 left an erased value in a data file at `16e72ef`, before the erasure fixes of `c76aef6`. Its cause is not traced.
- Seed 2070211 fails at `5e2cfb4`. A follower with 44 KB in its memtable and a manifest of 72 KiB stays full by 29 KB, and refuses
  its snapshot. Probably those entries are unapplied, and count both as unwritten and in the manifest. That is not confirmed.
- The controller does not remember a refused move. If a copy takes over a quarter more space than its source, it moves the group
  back and forth between two nodes that are that close to full. That was seen only with segments of a few KiB (`full-disks.md`).

## Verdicts that need an operator

- If the store and every running node are restored from copies that are at most eight records apart, `rebuild-store` takes that
  for a power loss, and resumes the paired groups without a new generation. Both copies have then been overwritten, and the disks
  hold the same bytes as after a power loss, so no check can tell. `docs/guarantees.md` states this limit (`false-verdicts.md`).
- After the store has refused writes for a day, a node's next record can be up to a minute late.

## Clocks

- A solo leader that reboots has no second clock. Its timestamps can be up to 2 hours ahead if its clock is, and are early by
  the downtime if that exceeds 1 to 2 hours, until the other rack returns. No age is affected.

## Operator commands

- Except in a CSV export or one of `--all`, an import accepts a line that is missing inside an append while all keys so far are distinct, because `scan` writes such files.

## Named logs

- With MinIO as the witness, creating 1,000 groups took 1.2 to 5.1 s on a busy machine, and the target is 2 s (`named-logs.md`).
- `log delete` does not stop writers before it checks the archive, so an append in between is lost.
- A node that has missed a revocation applies the old grant until it hears from a peer or polls the store.
- If a store is rebuilt while every node that knows of a log is down, and another log is created before they return, its group IDs are used again.
- A change of the metadata is logged with its caller only by the nodes to which the command sends it.

## Formats and upgrades

- Before `finalize-upgrade`, a `cluster` command of 0.1.0 can still drop the idempotency window from the store. A node of 0.3
  restores it at once, but a node of 0.2.0 has the default window until its next poll (`format-versions.md`).

## The front end of a node

- Unary clients without a limit on their calls in progress take a node's successes to 0 from about its CPU capacity on.
  Discarding their retries takes the whole thread, and none of five kinds of back-pressure prevents that. With 100 clients per node,
  the documented adaptive limit needs about 5 s to end such a collapse (`front-end.md`).
- A `Consume` stream reserves at least 1.5 MiB, so one address gets 24 of them, against 1,000 of `Subscribe`.
- In unary peak-payments.toml at 100,000/s, nodes and load take 23 of 32 CPUs.
- Without TLS, a member cannot tell a forwarding node of 0.1.0 or 0.2.0 from a client, and accepts its calls.
- The memory of a connection (25 KiB with TLS, and up to 4 MiB of unread `Batch` requests) is outside the memory budget.
- The shard still counts each call against `max_pending_call_bytes`, besides the client's budget, and builds the reply to a scan.

## Clients

- Client and load take 16.9 µs per payment at 400,000/s (target 7), and 120 to 134 µs with 200 clients. The cause is the cost of a message (`client-cost.md`).
- With TLS, 6 to 12 of the 35 seconds of many-clients.toml have a p99 of 10 ms or more, mostly in its faults. The nodes' threads
  wait for a CPU for up to a quarter of the time, beside the load's 200 threads (`front-end.md`).
  In runs of 8 s of an earlier build, the cut stalled for over 300 ms in two of six, at most 349.
- One Python process keeps up with 50,000 payments/s only with `submit_append`, at 11 µs of the interpreter each. With a task for each it takes 24 µs.
  Its p99 (target 10 ms) is 89 ms (109) on a quiet machine, and the cause is not measured.
- `import` takes 1.9 to 2.1 s for a million records of JSON Lines in 1,000 groups (target 2), and 3.1 s for CSV in four groups. One thread
  parses, and each group has one request in flight (`log-import.md`).
- A node counts a call's timeout from when it reads the call. Nodes with under a third of the CPU that they need answer calls that
  expired in the socket, and send no `OVERLOADED` in time: with 200 new TLS clients, 63 to 76% of the calls then failed.

## Probes and failure detection

- At 600 machines the solo p50 was 1.95 times the healthy one, and the catch-up p50 1.59 times (target 1.4). At 60, unbalanced relays gave
  1.85 and a probe budget 1.50. Without them it is 1.40 (1.55), which is the relay's round trip. The run at 600 was not repeated. Its stall
  of 1.5 s looks like two silent witness processes, whose saturated network is only inferred (`separate-machines.md`).
- `many-nodes` on etcd with relays has a solo p99 of 14 to 24 ms (target 15). The slow writes recur every 3 s, which is the period of the
  nodes' records and metadata reads. That those come in a burst is inferred from the period, and spreading them is not built (`storms.md`).
- Single-copy acknowledgements under load alone, as 0.2.0 had with 16 nodes, did not reproduce, so their cause is unknown.
- One lost packet on a nearly idle link is a silence of TCP's 200 ms, which causes a suspicion.
- A relay does not prove that it probes the nodes' own store.
- A node's first start with 0.3 has no record of its mount, so that start is not checked (`late-mounts.md`).

## Catch-up and background I/O

- A catch-up raises the writes of the shared disk from 280 to 530 MB/s, and the mean flush from 0.6 to 1.0 ms. That explains a p99 near
  10 ms. Two scheduling changes add about 3 ms, and should be reverted (`catch-up-tail.md`).
- The endless loop of a group that was queued beside a fence is fixed, but has no test.
- A follower's memtable does not limit catch-up by entries. That matters only where no transfer is possible.
- A scan of an index that is not cached still reads about one page per record.
- `append --records-file` cannot tell that its input starts inside an append, or lacks the first line of one.

## Slow nodes

- A node with over 20,000 operations/s is found slow only by its flushes, not by its network (`slow-nodes.md`).

## Cost on the commit path

`commit-path-prototypes.md` has the causes, the designs that were timed, and a table of where the time goes.

- The last runs were on a noisy host, and did not alternate with 0.2.0. At 400,000 payments/s their p99 was 6.7, 235 and 724 ms.
- Populating the heap costs a busy node about 260 MB, and gains only 0.4 to 1 ms of p99 (`huge-pages.md`).
- `ShardContext`, `NodeCalls` and `DamageTracker` have public fields, and any module of `Storage` can reach all its parts.

## Cost in storage

- The p99 of `authorizations.toml` is that of the shared disk's flushes. On 16 cores the shards wait for a CPU half of the time (`authorization-tail.md`).
- With 1,000 replicas on a node, a record is written a third time after some minutes (`background-cost.md`).
- Ten minutes of payments with a retention of 60 s missed two targets: the files grew from 23 to 43 GB, and the p99 was 15.1 ms (target 10). Serial cold reads limited compaction.
  It now prefetches them, which levelled the segments in one run of 155 s on two nodes. The ten minutes were not repeated, and the cause of the p99 is not measured (`retention-cost.md`).
- 100 rows of `History` take 23 ms in a group of 4.5 million payments that is not cached (target 20, `statements.md`). Python's calls of it were not timed.
- Erasure leaves a quarantined replica until an operator deletes it, and an append that a trim splits (`erasure.md`). A cycle's effect on the p99 is not measured.
- Producers that expired before format version 3 are never forgotten.
- A failover to a rebuilt replica has slow lookups until its key runs are merged (`large-key-index.md`).

## The archive

`archive.md` has the measurements.

- With the archive on the nodes' disk, the payment p99 rose from 5.1 (7.2) to 11.7 (15.3) ms (target: by a fifth). Its writes are paced
  since then, which is not measured yet. No speed was measured with S3.
- A restore into 6 nodes ran at 161 MB/s (target 200, met with 8 and 12), one run each. On a busy machine, a node's main thread used 84% of a core
  with a flat profile, and the node refused 450 requests with `OVERLOADED`. Which of the two is the limit is not measured.
- A restore replays the whole archive from one process, and reads it twice. Only a new archive at another URL bounds that.
- The scans that select the live keys in the first copy of a trimmed group are not paced by the I/O scheduler.
- The simulator sends no call of the archive or the restore.
- If an application writes to an empty log while a restore checks its archive, the restore fails, and no command opens the groups that have begun it.
- A copy of live keys that starts seconds after the last lost key was written again can still be marked as lacking keys.
- `archive run` exits if no node answers at its start. Its systemd unit restarts it.
- A killed archiver can leave a file `.unfinished-*` in a directory, which nothing reads or deletes.

## Checks that are weaker than they should be

- Once a forgotten producer is used again, the simulator skips `check_claim` and the check for refused but committed appends for all of its appends.
- `is_from_discarded_replica` drops every reply of a node that lacks a deleted group's replica, and not only those of the removing step.
- `link_with_jitter_gets_longer_timeouts_until_it_is_stable_again` now sends 4,000 requests/s. At its former 1,000, one node in ten misses the first pause.
- Three more tests were changed in their schedule or timing: `logs_are_created_and_deleted_under_random_faults` has a further creation,
  `unconfirmed_results...` waits for delayed duplicates, and `fallback_from_silent_relays...` expects 480 ms instead of 30 at 600 nodes.
- The scheduler's test bounds the archive beside two transfers, and no longer beside one.
- A restored disk image raises the simulated capacity to its own size. No second reader has confirmed that change.
- The back-off after a missing register and the client's limit on repeating an append have no test of their own.
- An import that is killed inside `save_progress` resets the age of its producer. Resumed after that is forgotten, it could append a batch twice (from reading).
- Seeds 1343956, 1350417, 1376849 and 1387690 failed at `3033f65`. They look like repeats of forgotten producers, and were not traced.
- Of the 106 mutations at `b1a4581`, `trust-the-disk-after-a-reboot` survived, and a new test now catches it. They were not repeated on later commits.

## Not built

- `twinlog-audit remote` has no TLS, and with `--exclusive` it reports false violations for scans of groups that already had keys.
  The audit sends none of the calls that 0.3.0 added (`independent-check.md`).
- The dashboard's queries
  run in Prometheus, but it was never opened in Grafana, and the systemd units were never started.
- Structure: one process fixture,
  and the scripted fault tests with production timeouts. The product has more lines than 0.2.0, not fewer.
