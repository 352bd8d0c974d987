# The independent check

## Problem

`twinlog bench` checks histories with the product's own client, and its authors also wrote the product. A wrong
assumption that both share passes. The Rust client also hides what a plain caller sees: it merges the outcomes of its
attempts, and avoids a replica that does not lead.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Linearizability | Search for an order per key, or use the offset that each reply names | Offsets. The check takes linear time, covers a whole group with its conditions and refusals, and has no "unknown" result. The benchmark already runs a searching checker. |
| Trims destroy the evidence | Skip trimmed ranges, or never trim | Trim only below what a subscriber has recorded, and only in groups with an even ID. The checker then knows every record, and can check gets of trimmed keys. |
| When may a write be lost? | Excuse single-copy writes after any wipe, or model generations | Generations. A loss without a new generation is always a violation. `disk-loss` waits until the peers have acknowledged alone, and excuses nothing. |
| Where does the test live? | Search `target/` for the binary, or a test of the `twinlog` crate | The second, because Cargo then builds the binary first. Its four clusters run in one test, so that it takes 20 s on 2 busy cores as well as on 32. |

## Does it find real bugs?

Tampered histories show only that the checker works. To test the load and the scenarios too, 13 mutations from
`scripts/mutations/mutations.toml` were built into a scratch binary. Each ran for 2 seeds of 10 scenarios, drawn from
`rack-cut`, `forgotten-leader`, `isolation`, `node-outage`, `slow-disk`, `survivor-loss` and `stale-replica-first`.

| Mutation | Seeds that failed | Checks |
|---|---|---|
| `skip-the-probe` | 2 | `Isolation` |
| `serve-a-read-before-its-confirmation` | 2 | `RealTimeOrder`, `ReadRange` |
| `ignore-min-copies-after-the-append`, `report-two-copies-while-solo` | 2 | `Copies` |
| `report-a-logged-write-as-not-applied` | 2 | `RealTimeOrder`, `Deduplication`, `Conditions` |
| `evaluate-conditions-without-pending-entries` | 2 | `Conditions`, `Atomicity` |
| `apply-a-retry-again`, `take-an-expired-producer-for-a-new-one` | 2 | `Deduplication` |
| `commit-on-the-leaders-flush-alone`, `commit-before-the-fence` | 1 | `SingleOrder` and others |
| `acknowledge-before-the-flush` | 0; 2 with 5 scenarios of `slow-disk` | `Flush` |
| `ignore-the-restart-marker` | 0; 2 with 5 scenarios of `survivor-loss` | `Durability`, `SingleOrder`, `Conditions` |
| `read-without-confirmation` | 0; 1 with 5 scenarios of `paused-leader` | `Conditions` |

The last row was a gap. A leader behind a cut starts to fence after 200 ms, before its peer campaigns, so no cut ever
produces a deposed leader that still counts as paired. `paused-leader` was added for it. Two seeds are too few to catch
every bug of this kind, so the test in the suite does not replace a run of many seeds.

## What it found

No run broke one of the five promises. These came from the runs, from careless use of the command line, and from reading
the code against its libraries:

| Finding | Found by |
|---|---|
| A leader that stepped down answered `NOT_LEADER` to calls that allowed forwarding. | `ReplyForm`, in every seed |
| The fault targets `rack-a` and `rack-b` ignored the rack of a node that was added later, so a rack cut was incomplete. | `Copies`, after `node-replacement` |
| openraft lets a restarted leader campaign although elections are disabled. A witness leader on an old disk could undo a CAS. | Reading `enable_leader_restore` |
| AWS answers a probe with 403 unless the role has `s3:ListBucket`, which would show only in the first rack cut. | Reading the docs of `HeadObject` |
| `cluster rebuild-store` discarded the registers of a healthy store without a question. | Careless use |
| `--marker-file` overwrote an unrelated file, and a node kept running with another cluster's witness. | Careless use |

## Wrong guesses

- A node that exited after `local heal` looked like a crash. The injected flush error had been waiting for the next flush.
- A dump that failed after `corruption` looked like a missing repair. The cluster had been stopped within a second of the
  detection. In a run with 200 groups, the next scenario wiped the peer before the scrub had found the damage, which
  destroyed both copies of a block. The scenario now ends only when `dump` can read the whole node.

## Second reading of changed fault tests

These tests were changed after they had failed. The audit's author read each change, after the audit's own checker was
finished, and ran none of them.

| Change | As strict? | Reason |
|---|---|---|
| Simulation: a backup of the store is restored only in clusters without moves. | Yes, for what is promised | The failure is a limit in `docs/guarantees.md`. The exclusion was wider than that limit, and has since been narrowed to it ([simulation.md](simulation.md#changes-to-the-schedules)). |
| Simulation: schedules that lose the store force no voluntary recovery. | Yes, for what is promised | No party that survived knew the generation. This exclusion was wider than the limit too, and has been narrowed in the same way. |
| Simulation: the lowest drawn transfer rate rose from 128 KiB/s to 1 MiB/s. | **No** | The test was right. The product had changed: while flushes are slow, it uses an eighth of the configured rate, and catch-up then never ended under a load and a retention at which it had ended before. The new rate hid that. The product was then fixed, and 128 KiB/s is back. |
| Simulation: `needs_forced_recovery` also accepts a lost member of a register that names both. | Yes | It still requires destroyed storage and no intact, verified member, which is the case of R12. It trusts the replica's own report of being unverified. |
| Benchmark: a subscription may end with an error after retention has overtaken it. | Nearly | The old rule was wrong, and gaps and repeats are still rejected. But any "not applied" error counts, and the start offset is that at the end of the run. It now requires `OFFSET_OUT_OF_RANGE`. |
| Benchmark: an unreadable copy no longer counts as lost writes, and a moved replica is read again. | Yes | An unreadable copy of a paired group is still a violation. The read is repeated only if the metadata has changed. |
| Benchmark: only a running process is adopted as restarted. | Yes | It changes no check. |
| `full_disks_refuse_writes_and_recover` waits until every group is paired and commits, instead of asserting `copies = 2` for one append. | Nearly | It checks every group, and under load. It no longer read `copies` in a reply. It now also asserts `copies = 2` for the first append to each group after the load. |

Another reader, who wrote none of them, read the later changes and the recovery code that they concern.

| Change | As strict? | Reason |
|---|---|---|
| Simulation: an attested node is wiped after a recovery request that timed out. | Yes | Starting it on its old disk breaks the attestation, which is a documented limit. It is wiped only if the kept replica is still recovering and the register has not excluded the node in time. A request that is still in flight gets no such allowance, so that case can only fail a seed. |
| Simulation: a recovery may skip a generation when the store is rebuilt during it. | Nearly | Going beyond any stored generation is what keeps one from repeating, and a plan names only the lowest. Order, fences and histories are still checked. The allowance applies to any solo write over a register of another store identity in a group that was ever recovered, so one unrequested generation there would pass. It now also requires that no running replica has reached the replaced generation. |
| Simulation: the exclusions of `limits.rs`. | Yes | Each is a limit in `docs/guarantees.md`, and narrower than the rule that it replaces. Members of a paired group get no exclusion, which is stricter than the limit. Any other replica that has not seen the newer register skips a restore, even one that cannot campaign. |
| `full_disks_refuse_writes_and_recover` asserts `copies = 2` after the load. | Yes | It only adds an assertion, for every group and without a retry. |

## Result on the final code

Commit `f46b97f`, on one machine with the data on tmpfs: seeds 4000 to 4079, with 10 scenarios each, had no violation.

```sh
twinlog-audit local --program target/release/twinlog --seed 4000 --seed-count 80 --recovery-timeout-s 30
```

They ran as 20 processes of 4 seeds, and recorded 6.1 million replies, errors and timeouts included. Among them were
609,595 acknowledgements with two copies, 288,445 with one, and 104,475 deduplicated ones. The scenarios forced 113
recoveries. Earlier, seeds 3000 to 3079 had no violation on `db83cb3`, and seeds 2000 to 2099 had none on `4bce865`.

Three small changes followed: the default binary, the interval of the memory check, and the wait of `cluster status`. On the
last of them, `07bba69`, the author of those changes ran seeds 5000 to 5079, without a violation.

## On separate machines

Commit `f46b97f` had no violation on 8 nodes with 4 cores each, in two racks. Each node, each of the three witness
processes and the load had a machine of its own.

```sh
twinlog-audit remote --endpoints "$ENDPOINTS" --duration-s 92 --groups 48 --rate 1500 --recovery-timeout-s 40 \
  --exclusive --history audit.jsonl
```

Each power loss dropped the unflushed writes and the restart marker. Times are seconds since the start of the load.

| Fault | Times | Acknowledgements of new writes |
|---|---|---|
| Power loss of rack A while paired | Loss at 6, restart at 9 | One copy, then two after the restart |
| Rack cut, with a power loss of both racks during it | Cut at 18, loss at 22, restart at 24, heal at 29 | One copy, also between the restart and the heal |
| Power loss of all nodes and the witness | Loss at 37, restart at 41 | None, then two copies after the restart |
| Power loss of rack B, then of its solo survivors in rack A | Losses at 52 and 57, restart of B at 59 and of A at 62 | One copy until 57, and none while only the stale rack ran |
| All nodes cut off from the witness, with a power loss of rack A during the cut | Cut at 73, loss at 74, restart at 76, heal at 79 | None from the loss until the heal, then two copies |

The run recorded 303,668 replies, errors and timeouts included. Among them were 31,895 acknowledgements with two copies,
6,679 with one, and 5,324 deduplicated ones. All 48 groups were paired at the end, without a forced recovery. Earlier runs
with the first four faults, on 20 nodes (`ff48ae3`) and on 8 nodes (`4bce865`), had no violation either.
