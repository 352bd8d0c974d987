# `cluster init` accepted an etcd that does not flush

- **Found by:** a model tester of 0.5.0.
- **Symptom:** With `--unsafe-no-fsync`, a power loss can undo a confirmed fence.
- **Cause:** The check of the store used only the gRPC API.
- **Fix:** `cluster init` and `finalize-upgrade` send up to eight writes, and read each member's `/metrics` after each. They refuse a member whose WAL has grown four times without a flush.
  The command line in `/debug/vars` would miss the option in the environment or in a file. On 3.5.30, the flush count rose with each write without the option, and never with it.
- **Cost:** Up to 2 s in those commands for an advertised URL that does not answer.
- **Tests:** `etcd_without_fsync_fails_the_durability_check`, and the reproduction.
- **An option that is set later:** Each node repeats the check, and uses the store only while its last one has passed. So the mistake is a witness outage, which ends within 30 s of its correction.
  A page has 160 KB, so the interval is a second per node and at least 20 s: each member serves about two pages per second in a large cluster.
  The write is now an empty transaction. Tests: `etcd_without_fsync_is_refused_from_its_check_until_it_is_corrected` and `etcd_loses_fsync_after_init`.
- **What remains:** That interval, and a member whose metrics are unreachable. Its gRPC replies are the same with and without the option, so only the refusal of every such etcd would close that.
