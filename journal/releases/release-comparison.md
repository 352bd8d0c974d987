# Releases compared

## 0.3.0 against 0.2.0

`f765487` alternating with 0.2.0 (`05a98b1`) on one idle 32-core virtual machine. That commit does not have `client_poll_interval` yet.
The values of a cell are the three runs in order, and latencies are in ms. No run had a violation or a failed call, and none
without a fault had a single-copy acknowledgement.

| Workload | Measure | 0.2.0 | `f765487` |
|---|---|---|---|
| `authorizations-rack-cut` | Steal, seconds of all CPUs | 119, 7, 4 | 31, 2, 1 |
| | Healthy p50 | 4.5, 2.8, 2.7 | 2.9, 2.3, 2.3 |
| | Healthy p99 | 11.7, 6.8, 6.8 | 7.9, 7.2, 7.8 |
| | The same at the leader | | 6.4, 4.4, 4.8 |
| | Solo p99 | 8.2, 5.8, 5.8 | 7.1, 6.4, 6.2 |
| | Catch-up p99 | 62.7, 21.0, 17.8 | 11.9, 10.5, 9.9 |
| | p99 of the second after the heal | 65, 20, 16 | 41, 29, 15 |
| | Stall in the cut | 84, 87, 84 | 85, 88, 83 |
| | Stall in the pause | 228, 258, 208 | 226, 159, 183 |
| | Paired after the cut (s) | 4.5, 3.4, 3.4 | 2.8, 2.3, 2.4 |
| | Paired after the pause (s) | 3.7, 3.3, 3.6 | 4.4, 2.3, 2.0 |
| | Node CPU (µs) | 79, 85, 85 | 81, 82, 81 |
| | Bytes written per payment | 2,133, 2,197, 2,201 | 1,784, 1,842, 1,856 |
| | Single-copy acknowledgements (millions) | 2.67, 2.60, 2.59 | 2.66, 2.57, 2.54 |
| `peak-payments --duration-s 10` | p50 | 8.4, 5.0, 5.0 | 3.7, 3.3, 3.4 |
| | p99 | 40.3, 16.2, 13.0 | 8.0, 7.5, 7.9 |
| | Node CPU (µs) | 38.2, 40.3, 39.9 | 37.5, 37.5, 37.3 |
| | Client CPU (µs) | 19.3, 19.8, 19.8 | 18.6, 18.6, 18.6 |
| `peak --rate 400000 --duration-s 10` | p50 | 20.0, 6.2, 5.7 | 8.9, 6.0, 6.2 |
| | p99 | 318, 64, 89 | 106, 31, 105 |
| | Node CPU (µs) | 21.2, 22.1, 21.7 | 19.0, 19.1, 19.1 |
| `authorizations --duration-s 40` | Payment p99 | | 8.1, 7.7, 8.1 |
| | The same at the leader | | 6.8, 5.4, 5.1 |
| | Get p99 | | 4.8, 5.2, 6.0 |
| | The same at the leader | | 2.6, 1.9, 1.9 |
| | Seconds at 10 ms or more | | 2, 3, 4 |
| | Bytes written per payment | | 2,128, 2,176, 2,188 |

Catch-up and `peak-payments` have half their p99. `peak` shows no gain. In the two quiet pairs, the healthy and the solo p99 are 0.4 to
1.0 ms **higher** than in 0.2.0. Gets have twice the 2.6 to 2.8 ms of separate quiet runs of 0.2.0. That time is outside the leader.

## The final data path of 0.3.0

`f01af5b`, with `client_poll_interval = 500us`, on another machine of that kind, not alternating with 0.2.0. Steal was at most 0.7%.
No run had a violation. Only the runs with a rack fault or a killed node had single-copy acknowledgements, and only overload had failed calls.

| Workload | Measure | Three runs |
|---|---|---|
| `authorizations-rack-cut` | Healthy; solo; catch-up p99 | 6.9, 7.1, 6.7; 6.5, 6.4, 5.9; 11.3, 12.4, 13.2 |
| | Stall in the cut; in the pause | 85, 88, 82; 221, 207, 190 |
| | Paired after the cut; the pause (s) | 2.3, 2.4, 2.2; 2.1, 2.6, 2.1 |
| | Node; client CPU (µs) | 71.2, 71.0, 69.3; 35.5, 35.8, 34.9 |
| `many-clients --tls` | Healthy; solo; catch-up p99 | 8.1, 7.6, 7.1; 9.3, 17.2, 13.7; 18, 42, 19 |
| | Stall in the cut; in the kill | 238, 292, 261; 104, 99, 86 |
| `many-clients`, 17 s | Healthy; solo; catch-up p99 | 5.1, 5.3, 5.1; 6.4, 6.6, 6.6; 48, 46, 44 (for 60 ms) |
| | Stall in the cut | 244, 277, 261 |
| `authorizations-rack-cut`, unary, 50,000/s, 18 s | Healthy; solo; catch-up p99 | 12.2, 34.9, 55.2; 116, 424, 219; 14.5, 12.6, 16.5 |
| | The same at the leader | 2.9, 3.1, 3.2; 6.0, 8.0, 6.5; 6.6, 6.9, 7.1 |
| | Healthy; solo p50 | 3.3, 3.4, 3.4; 4.9, 5.1, 5.1 |
| | Stall | 220, 530, 410 |
| `peak-payments`, unary, 100,000/s, 8 s | p99; node CPU (µs) | 10.5, 10.0, 8.7; 132, 130, 129 |
| `peak-payments`, 8 s | p50; p99; node CPU (µs) | 3.7, 3.6, 3.7; 8.6, 7.7, 7.1; 33.6, 33.1, 33.3 |
| The same with `client_poll_interval=0s`, alternating | The same | 3.1, 3.3, 3.3; 8.7, 7.9, 8.2; 37.4, 37.3, 37.3 |
| `peak-payments`, 500,000/s, 5 s | p99; node CPU (µs) | 8.6, 8.4, 9.7; 27.6, 27.8, 27.6 |
| `peak-payments`, 900,000/s, 4 s | Thousand successes/s; node CPU (µs) | 816, 805, 824; 16.6, 16.8, 16.3 |
| | Failed calls | 140,875; 201,489; 195,174 |
| `peak`, 300,000/s, 5 s | p99, two runs | 7.5, 10.5 |
| `clients/python/benchmark.py`, 4 s | p99 at 20,000/s; at 50,000/s | 70.6, 3.6, 3.9; 2,364, 2,733, 2,406 |
| `scripts/time-data-commands` | Import; export (s) | 4.0, 4.2, 4.3; 0.90, 0.88, 0.84 |

At 400,000/s the poll interval saves 11% of the node CPU and adds 0.4 ms to p50, with p99 inside the range. Catch-up p99 is 2 ms higher
than at `f765487`, but those runs were on different machines.

The unary rack cut is far worse than in `front-end.md`, which had 4.0 and 13.5 ms and a stall of 155 ms in runs of 11 s. Among other changes since,
the load got its limit of 128 calls in progress, and the node its poll interval. The interval is not the main cause. In three
alternating runs of 16 s at `8fdb4b1`, p99 was 17, 23 and 33 ms healthy with it, and 25, 46 and 46 without. On one copy it was 74 and 141
with it (one run had no solo phase in its report), and 57, 53 and 64 without. The stalls were 178, 272 and 338 ms, against 199, 166 and 186.
So it helps healthy and hurts in a cut, and both settings miss the targets. The limit was not timed by itself.

The p99 of each second of `authorizations-rack-cut`, which `rack-cut.svg` shows:

```
5.5,5.9,5.6,6.2,6.7,67.1,6.3,6.3,7.0,8.3,6.1,6.0,6.2,6.4,6.2,43.4,10.5,7.0,6.9,5.4,6.4,5.6,6.0,6.3,6.5,6.9,7.4,26.6,163,6.2,6.2,5.7,5.1,9.1,11.0,7.7,6.7,6.1,6.6,5.6,6.6,7.1,6.3,7.5,6.5
5.6,5.5,5.4,5.7,6.0,69.7,6.0,6.8,5.2,5.8,6.1,6.2,5.9,5.9,6.0,34.7,9.4,8.6,7.1,6.5,6.2,6.3,6.3,7.0,8.0,7.6,8.1,9.4,163,7.0,5.2,5.1,5.1,10.8,14.8,10.1,6.9,6.5,6.6,6.4,6.4,6.2,7.9,6.8,7.3
5.3,6.2,5.4,5.7,5.1,63.0,5.7,6.1,5.9,5.9,5.8,5.8,6.5,7.2,6.1,49.4,10.5,8.0,6.7,5.6,5.5,7.5,8.2,6.5,7.5,7.7,7.8,6.7,138,5.6,5.1,5.0,5.0,16.5,9.6,6.5,5.8,5.7,6.8,7.2,6.1,6.3,7.3,7.3,7.6
```

## Figures published with 0.2.0

The method was the same. Several values in a cell are separate runs. Figures marked † are from 0.1.0 or an earlier build. The machine's host has other tenants.
On a host that often kept its CPUs waiting (`steal` in `/proc/stat`), `payments` had a p99 of 9 to 20 ms, the floor one of
4 to 10 ms, and `peak` was overloaded at 300,000 writes/s.

### Commit latency at 150,000 writes/s on 4,000 groups

| Workload and phase | p50 (ms) | p99 (ms) | p99 of 0.1.0 (ms) |
|---|---|---|---|
| `payments`, healthy: median and range of six runs | 2.5 (2.1 to 3.8) | 5.7 (4.1 to 9.3) | 5.8 (4.0 to 10.4) |
| `rack-cut`, on one copy | | 8.5, 5.5, 4.1 | 9.1, 7.6, 4.1 |
| The same, catching up | | 56, 19, 10.5 | 23, 11.7, 8.3 |

The two releases ran alternately, and the range follows the load of the host's other tenants. After the cut of 10 s, every
group is paired again in 2.7 to 3.5 s. A write takes 78 to 89 µs of node CPU at this rate, mostly for system calls and
wake-ups. The floor, a bare relay with the same two round trips and two flushes (`--floor`), has a p99 of 1.9 to 2.5 ms †.

| Long runs, one each † | Result |
|---|---|
| `long-retention --retention-age 60s`: ten minutes with scans of old records and verification reads | p99 6.8 ms and no failed write. 19 of the 600 seconds had a p99 of 10 ms or more, the worst 51 ms. Largest node 588 MB. |
| `payments` until 40 GB of disk are full, after 282 s | The median second had a p99 of 4.5 ms, and 4 seconds 10 to 20 ms. Writes are then refused with `DISK_FULL`. Largest node 655 MB. |
| `long-bursts --retention-age 60s --duration-s 330` on a contended host: 1.5 million writes/s for 3 s of each minute | No election and no single-copy acknowledgement. Largest node 754 MB. |

### Failover

| Workload | Fault | Longest write stall (ms) | Register operations per group |
|---|---|---|---|
| `rack-cut` | The rack link drops | 88, 82, 80 | 3.0 with the rejoin |
| `forgotten-leader` | One rack loses the other and the witness | 248 | 4.1 with the rejoin |
| `rack-cut` with `pause` as its fault | SIGSTOP of a rack / of one node | 170 / 214 | |
| `rack-cut-slow-witness` | Replies 300 ms late, 1% lost | 637 | 3.0 with the rejoin |
| `flapping-link` for 15 s | `flap_ms` of 350 / 2,000, with replies 300 ms late | 1,061 / 1,195 | 4.0 / 5.2 with the rejoins |
| `many-nodes` | Rack cut with 600 processes | 646 † | 3.6 with the rejoin † |
| `node-kill` | SIGKILL of one node | 46, 70, 62 † | |
| `rolling-stop` | SIGTERM of each node in turn, with no failed write | 33, 38, 28 † | |
| `rack-cut-limited-witness --rate 20000` | 1,000 operations/s | 3,594, 3,594, 3,575 † | 2.0 † |
| `rack-cut-late-witness --rate 20000` | Replies 3 s late | 3,258, 3,239, 3,258 † | 2.0 † |

All rows but `many-nodes` ran on a contended host, and `flapping-link` beside builds on every core. The faults of the
second to fourth row were shortened to 2 s, and that of `many-nodes` to 4 s. No call failed in the second and third row at a
timeout of 500 ms. Two lost replies in a row can stall a group of `rack-cut-slow-witness` for more than 1.5 s. Catch-up has
a p99 of 48 ms there, and of 577 ms in `many-nodes` †.

Neither this version nor 0.1.0 suspected a peer in 175 s at 8,000 writes/s beside builds, at a load average of 45 to 83.
Three bursts of 1.5 million writes/s, in two runs, caused no suspicion either.

### Witness stores †

`scripts/run-with-store STORE COMMAND` starts etcd or MinIO for a command. The stall is that of `rack-cut`, in one run.
The other columns are from the example `measure_store` of `twinlog-witness`.

| Store | Stall (ms) | 4,000 CAS calls from 8 / 600 clients (ms) | Probe p99 (ms) |
|---|---|---|---|
| Bundled service | see above | 10 to 17 / 18 to 20 | 3.0, 3.2, 13 at 100,000/s |
| etcd 3.4.16, three members | 341 | 48 to 52 / 153 to 196 | 9.9, 15, 28 at 5,000/s |
| MinIO 2025-01 | 3,649 | 1,300 to 1,700 for 2,000 calls | 1.7 at 4,000/s |

The probes of the first two rows are three runs with 600 clients, at a load average near 35 on the 32 cores.
[witness.md](../../docs/reference/witness.md) has the cost of probes by the distance to the store.

### Against etcd †

Three members of etcd 3.4.16 under the load of `payments`, alternating with twinlog, as the median of three runs of 5 s
(the example `etcd_comparison` of `twinlog-harness`).

| Writes/s | etcd p99 (ms) | twinlog p99 (ms) |
|---|---|---|
| 5,000 | 6.9 | 2.1 |
| 10,000 | 13.0 | |
| 20,000 | overloaded at 17,800/s | 2.3 |

### Throughput and other loads †

Runs of 4 to 12 s. One thread per node does all protocol work, at 3 to 5 µs per write and replica, and limits `peak`.

| Workload | Result |
|---|---|
| `peak --rate 300000` (4 nodes) | p99 7.2, 6.7, 7.0 ms |
| `peak --rate 400000` | p99 8.8, 7.5, 8.7 ms at 22 µs of CPU per write |
| `peak --rate 500000` | p99 134, 243, 359 ms |
| `peak` (750,000/s offered) | Overloaded: 700,000, 713,000, 758,000 writes/s at 12 µs |
| `overload` with its rates set to 200,000/s, and 800,000/s for 5 s | About 700,000 writes/s succeed. p99 is 6 ms again after 1 s. Largest node 440 MB. |
| `overload` as it is, at 375,000/s and 1.5 million/s, one run on a contended host | About 670,000 writes/s succeed. p99 is still 850 ms in the fifth second after the burst. |
| `hot-group` (200,000/s on one group) | p99 4.5, 4.0, 4.4 ms on that group, and 3.5, 3.4, 4.0 ms on the others |
| `mixed` | Get p99 2.8, 2.7, 2.9 ms, append p99 4.3, 4.0, 4.2 ms |
| `many-groups` (40,000) | p99 5.6, 4.6, 4.9 ms |
| `payments --tls` | p99 6.6, 6.4, 6.5 ms. TLS lowers the rate of `peak` by 8 to 21% †. |
| `records-128` at 150,000/s | p99 3.2, 3.3, 3.1 ms |
| `records-4k` at 25,000/s | p99 3.1, 2.8, 3.9 ms |
| `records-256k` at 400/s | p99 6.2, 6.0, 6.2 ms |
| Unary gRPC at 1,000/s (the example `unary_latency` of `twinlog-node`) | p99 1.8, 1.5 ms at the leader, and 1.6 to 2.0 ms through another node. On a busy machine, 1.5 ms and 7 to 9 ms. |
| Idle, 1,000 replicas per node | 0.5 to 0.8% of a core and 25 MB per node. On a busy machine, about 1%. |

From the shell (`scripts/time-data-commands`), a small `append`, `get` or `read` takes 12 to 13 ms, and an append of 1 MiB
22 ms. A million records of 256 B are imported in 2.5 s and exported in 0.7 s. In this release, on a busy 32-core machine with a warm
page cache, `twinlog scan --group G --json` takes 0.3 s for 100,000 keys with values of 50 B, 3 s for a million and 15 s for four million.

### Storage †

`scripts/measure-storage DIRECTORY KEYS`: two nodes, 13 groups and values of 320 B, one run each. The kernel's page
cache was warm.

| | 2 million keys | 20 million keys |
|---|---|---|
| Data per node | 1.3 GB | 12.2 GB |
| Peak memory | 392 MB | 529 MB |
| Append p99 while filling at 200,000/s | 3.9 ms | 4.7 ms |
| SIGKILL until paired again, three times | 0.22 s | 0.22 to 0.43 s |
| Bytes written per record | 1,281 | 1,329 |
| Get p99, key cached / not cached | 0.8 / 1.0 ms | 0.8 / 1.2 ms |
| Reading an old range, per node | 686 MB/s | 671 MB/s |
| Rebuilding an emptied node under 37,500 writes/s | 248 MB/s, over 5 s | 381 MB/s, over 32 s |
| The worst p99 of a second meanwhile | 3.9 ms | 10.2 ms |

A record with 319 B of key and value takes 368 B on disk, and a key 24 B. The write amplification is about 4. At 381 MB/s,
a node of 267 GB is rebuilt in 12 minutes.

### Idempotent payments with a cold page cache

One run each, without a failed call. During the first two, the host kept the CPUs waiting for 268 and 54 s in total.

| Workload | Payment p50 / p99 (ms) | File reads per operation | Largest node (MB) | Also |
|---|---|---|---|---|
| `authorizations` | 4.8 / 32 | 0.05 | 699 | Get p99 7.6 ms. 92 of the 150 seconds had a p99 of 10 ms or more. |
| `authorizations-rack-cut` | 2.8 / 7.5 healthy | 0.06 | 676 | p99 8.0 ms on one copy and 46 ms while catching up. The second after each failover had 7.4 and 7.2 ms. |
| `authorizations-large-groups --duration-s 30` | 1.7 / 3.9 | 0.60 | 752 | |
| The same for 20 s, with a tenth of the preload | 1.6 / 3.5 | 0.54 | 709 | |
| `authorizations-hot-account --duration-s 10` | 3.4 / 13.4 on its group | 0.04 | 556 | p99 7.0 ms on the other groups |
| The same with `--rate 100000`, so 61,000/s on the account | 2.2 / 5.3 on its group | 0.03 | 552 | p99 5.5 ms on the other groups |

100,000 payments/s are the limit of one group's leader: two earlier runs at that rate on other hosts had a p99 of 430 and 501 ms.

## 0.2.0 against 0.1.0


The safety work of 0.2.0 must not raise the p99. All runs alternate the two releases on one 32-core machine whose host
has other tenants, with `payments.toml` and `rack-cut.toml`. No run had a violation or a failed call.

| Commit | Measure (ms) | 0.1.0 | New |
|---|---|---|---|
| `ed9a1f4` | `payments` p99 | 7.4, 6.0, 5.4 | 7.6, 6.6, 6.2 |
| | Catch-up p99 | 12.9, 13.7, 8.6 | 20.5, 17.0, 16.3 |
| `8b72acf` | `payments` p99 | 11.2, 6.8, 4.5 | 11.0, 7.7, 5.1 |
| | `rack-cut` p99, whole run | 23.7, 12.2, 8.4 | 23.3, 12.7, 7.0 |
| | Catch-up p99 | 23.1, 11.7, 8.3 | 56.5, 19.1, 10.5 |
| | Catch-up p99 without the order by exposed bytes | | 19.8, 19.1, 12.4 |
| | Stall | 262, 247, 244 | 88, 82, 80 |
| `92513d4` | `payments` p99 | 9.3, 10.4, 6.6, 5.1, 4.6, 4.0 | 9.3, 8.5, 6.1, 5.2, 4.5, 4.1 |

The p99 follows the time that the virtual CPUs wait for the host, from 4 ms at 2 s per run to 10 ms at 88 s. Three runs
cannot resolve 10%: the first two sets suggested a loss of that size, and the third set, of six, shows none. Node CPU per
write is about 4% higher, and the largest node 30 MB larger.

Catch-up has a higher p99 in all six pairs of runs. The guess that catching up the most exposed groups first causes it was
wrong: without that order the p99 is about as high, and the loss was there before the order. The cause is not known.

### Simulation seeds that fail at `92513d4`

Of the seeds 100000 to 139999, 136396 found that an idempotency key expired early: a segment whose last entries were lost
looked trimmed, because its offsets omit them. That is fixed. These did not pair again, the last two among the seeds 200000 to
209999. Other changes shift what a seed does, so each cause is now a scripted test.

| Seed | Cause | Test |
|---|---|---|
| 113874 | The survivor returned on a disk from before its forced recovery, after its peer had become an empty learner of the new generation. The simulated operator did not repeat the recovery, and the command would have restarted the group empty. | `survivor_on_a_disk_from_before_its_forced_recovery_keeps_its_log_in_the_next` |
| 129737 | With no free byte, the leader could not save the metadata with the new retention, and so did not adopt it. | `new_retention_reaches_nodes_whose_disks_are_filled_to_the_last_byte` |
| 136803 | A hold for a finished catch-up kept one group's trimmed records for 30 s, while two others lacked that space. | `receiver_without_space_compacts_the_entries_that_it_holds_for_a_peer` |
| 138269 | A fault of the simulator. A node yielded to its copy one second after the copy had stopped, and the operator had restarted only nodes that had yielded before. | `node_that_yields_after_its_copy_has_stopped_returns_with_a_restart` |
| 200286, 203602 | Between an election and its fence, the leader sent a full follower its whole backlog, whose WAL took the reserve. | `election_does_not_send_a_full_follower_its_backlog` |
