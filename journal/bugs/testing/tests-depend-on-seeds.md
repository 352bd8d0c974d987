# Several tests passed only by chance

- **Found by:** Model-run tests of 0.3.0 and of pass 1. Each simulator test was then run with 40 seeds.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `link_with_jitter_gets_longer_timeouts_...` | 13 | A node measures a link only while a client waits, and the random load missed some links during a pause of 40 ms. | A read waits on every link in each pause. |
| `unconfirmed_results_stay_within_...` | 3 | The simulator delivers a refused request again seconds later, when it is accepted and takes its sequence. | The next sequence must then succeed. |
| `transfer_that_outlasts_compactions_completes` | 4 | Transfers repeat while each halves the backlog, down to the simulator's threshold of 2 KiB, which can take more than three. | A threshold of 32 KiB, and no trims by clients. |
| `paused_node_stalls_writes_for_less_than_200_ms` | 0 | Single runs took 208 ms ([the follower's delay](../failover/follower-adds-delay-after-ping-timeout.md)). | None. The product was fixed. |

`default_limits_do_not_cut_an_append_that_consists_of_headers` failed once at a load average of 140. The leader was silent for 220 ms,
so the failover was right, and the test's generated client repeats no call. The API tests with such a client and no fault, and the
tests of `twinlog-node`, now run with timeouts of 20 s or more.

In 3 of 20 runs beside other test binaries, an admission test of the CAS service read an absent key, twice although its own leader
had that key. So another service must have taken the port of a stopped process. `LocalService` now keeps its ports bound.
So do the tests' etcd and MinIO, after one etcd had not served within 60 s. Its output was discarded, so a taken port is only the likely cause.

**One lost packet causes no suspicion on Linux 6.18.** In network namespaces, every 37th packet of one direction of the rack link was
dropped, at 3 and at about 20 appends per second. 97 drops in 100 s caused no suspicion, and the slowest append took 97 ms. The likely
reason is that the ping or the next heartbeat makes TCP retransmit before its timeout. Consecutive losses were not tested.
