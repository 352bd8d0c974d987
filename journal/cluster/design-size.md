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
among the four most frequent warnings. So the one disk, which the witness shares with 2,000 nodes, is the next suspect. The witness alone on tmpfs was not tried.

## Found

- **The controller evacuated healthy nodes.** A node reported the acknowledgement latency of a burst for 10 s, so two polls confirmed the same samples. With a limit of 3 s, the nodes wrote 13 MB/s
  after the start instead of 140, and each heap had 13 MiB instead of 19. A status writes nothing, so this is probably what wrote 2.9 GB during one. Nodes that really starve are still evacuated, which adds to an overload.
- **Waiting requests competed with the election of the CAS service.** Each polled every 5 ms on the threads of Raft, and each client opened three more connections after 80 ms of silence. One request now polls,
  and a slow health check delays the search by up to 1 s. Logged failures of register calls fell from over 260,000 to about 42,000, which is also what the first run had. So the gain is not established.
- **The benchmark sampled all nodes at the same instant of each second.** Above 100 nodes it now samples less often.

## Reverted

The low priority was to keep the nodes from starving the witness, and the purges saved 0.3 MiB per node. Both runs with a report were slow even while healthy, and `many-nodes` got slower too.
150 nodes with the purges and the normal priority had a p99 of 4 ms, so the priority is the likelier cause. The build without both was not run at this size.
