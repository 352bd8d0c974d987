# The last outside check of 0.5.0

A model that wrote none of the product recorded clients' calls on real processes under faults. It used release builds without LTO, on a machine with a load average of 20 to 80.
So no latency here is a measurement of the product.

## At c7a5e463

| Promise | Check | Result |
|---|---|---|
| The five promises, one outcome for each idempotency key, conditions, trims, scans and generations | 33 histories, 11 each on the CAS service, etcd 3.5.30 and MinIO: random faults, moves, reboots, clocks, full, lost, cloned and corrupt disks, forced recoveries and lost stores | No loss or wrong answer. One failed an [outdated rule](#changes-to-the-history-checker) of availability. |
| The same with prepared campaigns | 6 histories with a cut or a pause of 30 to 160 ms, a second one within 300 ms, and late or lost witness replies | Holds |
| The same through the upgrade from 0.4.0 | 6 histories in which processes restart with either release during moves, and the upgrade is finalized during moves and network faults | Holds |
| The same when busy nodes keep their leaders | `bench` with 12,000 calls/s on each of 4 nodes, and 9 cuts, some with a pause, a kill, a late or unreachable witness, or without clients | 5.8 million records and 1.3 million reads, no violation and no failed call |
| Those of [the audit](../../docs/internals/audit.md) | Every scenario once, with transfers | No violation |
| No single fault of a survivor or a holder loses a write | All 41 pairs of a fault and a target of `scripts/tail-faults` | Holds |
| Money is conserved, and each credit applies once | `fail_holders_during_cut`, `cut_racks_during_preparation` and `evacuate_rack_and_lose_node`, each with and without relays | 77,000 calls and 509 snapshots, no violation |
| Memory, disk use and p99 stay level, a consumer has no gap, and a restore equals the original | `scripts/soak` | Below |

## The soak

6 nodes on tmpfs, 600 groups, 4,400 transfers and holds per second, a retention of 60 s, and a memory budget of 512 MB. Each column is the median of 5 minutes.

| c7a5e463, seed 1 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Node that never restarts (MB) | 201 | 268 | 310 | 336 | 334 | 338 |
| Backup process (MB) | 101 | 118 | 119 | 118 | 123 | 119 |
| All data directories (MB) | 1,059 | 1,172 | 1,161 | 1,137 | 1,159 | 1,163 |
| Healthy p99 (ms) | 26.5 | 33.9 | 6.6 | 4.3 | 2.9 | 6.2 |
| Load average of the machine | 77 | 77 | 42 | 41 | 18 | 43 |

It had 92 faults, 7.8 million verified writes, 31 snapshots, 52 million consumed records and no violation. 46 calls timed out in two double faults for which the manual promises no service.
The script first reported a difference after the restore, because it compared the generation too. Without that field, all 100,601 accounts and 600 end offsets were equal.

**After a disk was full for 6 to 8 s, four of five pairings took 19 to 22 s**, against about 1 s after a kill of that length. The groups rejoined at about 10 per second, after their first snapshot transfers had been refused.
The cause is not diagnosed, and the machine was busiest then.

## At 0bec25ef

| Check | Result |
|---|---|
| Histories, 9 on each store | 27 of 27 pass |
| The audit with every scenario and transfers | No violation |
| `scripts/tail-faults` | 41 of 41 pass |
| Scenarios of `transfers_under_faults.py` | 7 of 7 pass, and `add_without_transfer` fails as it must |
| `rack-cut` and `forgotten-leader` at 4,000 groups | No violation, and all groups paired. At a load average of up to 150, **77% and 50% of the calls failed**, so these runs show only safety. |
| `rack-cut-late-witness` | No violation or failed call. The stall was 19.6 s, and in a second run 8.4 s beside 17.9 s of 0.4.0. 0.3.0 had 3.3 s. |

The soak with seed 3:

```
87 faults, {'violation_count': 0, 'verified_records': 7786262, 'verified_reads': 97027, 'verified_repeats': 143413, 'verified_snapshots': 31, 'unverified_records': 0}
node_rss_mb        229.5    296.5    328.6    332.8    339.3    339.8
witness_rss_mb      30.4     30.8     31.9     32.3     32.2     31.8
backup_rss_mb       98.4    116.9    116.4    118.6    118.5    117.7
disk_mb           1066.4   1200.4   1210.6   1198.7   1205.9   1200.8
load_average       209.4    113.6     24.0     16.5     21.9     16.8
p99_ms             339.2     10.7      2.5      2.8      2.7      2.8
original: {"logical_time":1799524970584,"account_count":100601,"balance_sum":0,"held_sum":0,"rejected_sum":0,"in_transit_sum":0,"total":0}
restored 600 groups with 52481070 offsets to the snapshot at 2027-01-09T20:02:52.706Z, on two copies
restored: {"logical_time":1799524994896,"account_count":100601,"balance_sum":0,"held_sum":0,"rejected_sum":0,"in_transit_sum":0,"total":0}
```

## One bug

At f0aec4ea, 19 of 20 runs of `restore_under_faults.py` passed. In one, the backup offered the times between a loss and its recovery, whose snapshots can mix both histories.
A recovered leader served its waiting calls before it logged the recovery mark. baa6074b logs the mark first. The checks above precede it, and the parallel decoding of 830a1e6a.

That scenario had restored a time of the outage, which 8e96c5c1 no longer offers. It now requires that gap, and restores both its ends.

## Changes to the history checker

It was written for earlier releases, and is not in the repository. With the first change, it judged all 61 applicable doctored histories correctly.

- Its replay cannot predict `logical_time`. A new rule requires one value for each offset, at least the timestamp and never decreasing. Nodes of 0.4.0 may omit it until the finalization.
- It expected service from a node that restarts without the witness, and reads from a survivor without it. 0.4.0 withdrew both promises. The restart now sets `shard.trust_restart_marker`
  and gets its documented 3 s, and the survivor must acknowledge nothing. 3 histories passed with that. No second reader has checked these changes.

## Reviews

All verdicts come from reading, unless a table above has a run.

| Change to the product | Verdict |
|---|---|
| Prepared campaigns | Safe. The cached register is used only for an immediate vote, whose CAS validates it, and never if it names a holder. Roles only choose times. |
| The generation of the source in a correction, and the reply to a resent one | Correct. The cached reply is bound to one leadership, and waits for the commit. |
| The seal before a trim, the first snapshot of a restored cluster, and `--until` in seconds | Correct. 8e96c5c1 has replaced the fixes of bugs 1 and 7 of the backup's check. |
| `recover` waits 5 s for leaders | It narrows the race. After a longer outage the repair is still skipped with a warning. |
| A `delta` beyond 2^52 needs `read` | It ends the search by refused calls. By reading, a name with `credit` can still raise a balance to its limit with applied adds, and so compute it. The log shows those adds. |
| The second relay, relays from format version 5, and the grants of `Reconcile` | Correct. A write goes to the second relay only if it is repeatable or was not applied. |
| 8e96c5c1 (restores), fa23ec6f (captures), 7e7a8319 (idle groups of a tick), and 57633078 to 464d5c5f (threads and polls) | No defect found by reading. A run found [one](#one-bug) in the first. |

| Changed test | Verdict |
|---|---|
| The fault order in `start_with_lost_survivor` | Accepted. The holder now fails before it can seal its tail, which is the state that needs a forced recovery. |
| `histories_and_grants_under_faults.py` | As strict. The committed change shortens the first retry delay, and keeps the limit of 90 s. |
| `stop_consumers` | Accepted. It repeats a deletion that had timed out, and requires its success. |
| The two `removal_deletes_*conflicting*` scripts | As strict. They need the window that a tail closes, and their assertions are unchanged. |
| A `producer_idle_timeout` of 100 years for stored clusters | Accepted. The result would otherwise depend on the date. |
| `writes_without_a_holder_do_not_overlap` | Accepted. It bounds the number of writes by that of round trips, and requires one. |
| The paged read in `verify_group_from` | Accepted. It compares every record, and a short page fails. |
| The wait in `test_exception_at_one_future_*` | As strict. It only orders the results. |
| The simulated `lost_rack` | Accepted. Both excluded cases are documented outages. No test checks safety through a power loss of a colocated pair. |
| The `lost_rack` process tests | **Looser:** `copies` is not checked while the rack is down. Durability is. |
| `many_groups.py` waits for the first elections | The assertions after the kill are unchanged. The first elections now get 75 s instead of 15. |
| `scripts/tail-faults` | Accepted. Any lost payment fails it, also an unprotected one. |

## Not tested

Separate machines, more than 8 nodes, real power cuts, reverts with memory, transfers at 150,000/s, and transfers or backups with etcd or S3 as the witness.
The soak had no TLS, no real disk and no loss of a disk. No run counted the campaigns that skipped their read.
