# 2,000 nodes on one machine

## Problem

`design-size` ended at its cut. Eight clients and the coordinator's own connections to 2,000 nodes exceed 20,000 descriptors. Clients now run in further processes, and the run completes.
**It still fails a third or more of its calls**, with no violation.

## Runs

One run each on 32 cores. "Five times" is `heartbeat_interval` 250 ms, `fence_timeout` 1 s, `campaign_timeout` 2 s, `disk_stall_timeout` 2.5 s and `link_timeout` 5 s.

| Build | Timers | Peak GB | Healthy p50 (ms) | Failed calls | Steal |
|---|---|---|---|---|---|
| Load processes (`2143cc37`) | Five times | 41.9 | 2.3 | 33% | 0.1% |
| The same | Default | 46.9 | Not finished in 170 s | | |
| Nodes at `nice -n 19`, purges of small heaps, fewer wake-ups (`1b544a3d`) | Five times | 37.7 | 1,974 | 56% | 7.7% |
| The same without `fail_over_to_one_rack` | Five times | 43.4 | Not finished in 140 s | | |
| `nice -n 10`, and the shared wait for a leader | Five times, also the controller's | 37.1 | 904 | 45% | 9.0% |
| The same on tmpfs | The same, with ticks of 500 ms | 45.1 with the data | No report: the wiped node rejected that mount | | |

The healthy cluster takes 13 to 25 cores, and the cut all that are left. In every run on the disk the CAS service then lost its majority. On tmpfs, a failed register call was not
among the four most frequent warnings. So the one disk, which the witness shares with 2,000 nodes, is the next suspect. The witness alone on tmpfs was tried only on a busy machine (below).

## Found

- **The controller evacuated healthy nodes.** A node reported the acknowledgement latency of a burst for 10 s, so two polls confirmed the same samples. With a limit of 3 s, the nodes wrote 13 MB/s
  after the start instead of 140, and each heap had 13 MiB instead of 19. A status writes nothing, so this is probably what wrote 2.9 GB during one. Nodes that really starve are still evacuated, which adds to an overload.
- **Waiting requests competed with the election of the CAS service.** Each polled every 5 ms on the threads of Raft, and each client opened three more connections after 80 ms of silence. One request now polls,
  and a slow health check delays the search by up to 1 s. Logged failures of register calls fell from over 260,000 to about 42,000, which is also what the first run had. So the gain is not established.
- **The benchmark sampled all nodes at the same instant of each second.** Above 100 nodes it now samples less often.

## Reverted

The low priority was to keep the nodes from starving the witness, and the purges saved 0.3 MiB per node. Both runs with a report were slow even while healthy, and `many-nodes` got slower too.
150 nodes with the purges and the normal priority had a p99 of 4 ms, so the priority is the likelier cause. The build without both was not run at this size.

## Runs on a busy machine

Single runs without LTO, at the normal priority. Builds and tests used the same 32 cores, so **they neither confirm nor refute the regression of `many-nodes`**. None had a violation.
The runs with 150 nodes have a quarter of its groups and rate. Latencies are p99 in ms.

| Nodes | Data | Healthy | One copy | Catch-up | Stall | Failed calls |
|---|---|---|---|---|---|---|
| 150 | Disk | 113 | 126 | 460 | 483 | 0 |
| 150, at a load average of about 80 | tmpfs | 11.8 | 739 | 1,067 | 1,267 | 0 |
| 150, at about 30, with each WAL record logged | tmpfs | 2.0 | 6.3 | 8.7 | 118 | 0 |
| 600 | tmpfs | 1,287 | | 7,639 | 9,488 | 34,426 |
| 600 | Disk | 2,423 | 2,029 | 2,429 | 5,587 | 111 |

`design-size`, with five times the timers and the witness on tmpfs, ended after 59 s without a report, because a node gave no answer for 10 s. Only 90 nodes had logged a paired group.
The load average reached 819, and the machine's available memory fell by 47 GB. The CAS service reported the loss of its majority, so a lack of CPU time causes that without a shared disk too.

In the third run, the preferred rack suspected its peers after 63 to 89 ms, and had fenced all groups after 123 ms. One of its nodes started at least seven flushes for the takeover,
and one node of the other rack three. By extrapolation, 600 nodes need 3,000. A shared disk completes about 19,000 per second, of which the load takes 12,000 (`heal-storm.md`).
So they add 0.16 to 0.4 s to the detection, and a stall of 120 ms on one disk needs fewer flushes at once.

Candidates from reading the code, none built or measured:

- Idle groups fail over together with the busy ones. Staggering them would shorten the disk's queue, but the other rack would have to wait longer.
- A node that commits in a tail epoch writes its record four times per period, with two flushes each. At 600 nodes on etcd that is up to 800 writes/s, against a `record_budget` of 200.
- Without TLS, each etcd transaction has guards, which also send a batch of reads through etcd's log. Measure `many-nodes` on etcd with TLS first.

## Separate machines: not run

Both questions are unanswered, because they wait for a passing `design-size`. The next step is that workload on a quiet machine, with the witness on tmpfs:
`TMPDIR=/dev/shm scripts/run-with-store cas target/release/twinlog bench --workload workloads/design-size.toml --dir DIRECTORY_ON_DISK`, and a `--set shard.KEY=VALUE` for each timer.

| Question | Workload for `scripts/run-machine` | Estimated machines of 8 cores |
|---|---|---|
| Do 2,000 nodes with 40,000 groups and default timers settle a cut within 1 s, and pair again without a cascade? | `machines-design-size` | 27 |
| Does throughput grow in proportion up to 1.5 million payments/s, with p99 on one copy and in catch-up within 1.3 times the healthy one? | `machines-throughput`, and the floor at each size | A few at first, then up to 33 |
