# `cluster init` accepted an etcd that does not flush

- **Found by:** a model tester of 0.5.0.
- **Symptom:** With `--unsafe-no-fsync`, a power loss can undo a confirmed fence.
- **Cause:** The check of the store used only the gRPC API.
- **Fix:** `cluster init` and `finalize-upgrade` send up to eight writes, and read each member's `/metrics` after each. They refuse a member whose WAL has grown four times without a flush.
  The command line in `/debug/vars` would miss the option in the environment or in a file. On 3.5.30, the flush count rose with each write without the option, and never with it.
- **Cost:** Up to 2 s in those commands for an advertised URL that does not answer.
- **Tests:** `etcd_without_fsync_fails_the_durability_check`, and the reproduction.
- **What remains:** A member whose metrics are unreachable, or that gets the option later. A periodic check on each node would fetch that page from every member, and would turn the mistake into a witness outage.
