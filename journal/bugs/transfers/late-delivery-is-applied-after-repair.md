# A late delivery was applied after the repair

Found by a model that read the fix of [a queued credit](queued-credit-is-applied-after-repair.md), and shown in a test of the shard. A repair only required the *current* leaders to know of a forced recovery.
After a failover to a node with older metadata, a delayed delivery of a lost debit was applied, which created money.

The knowledge was not in the log. The repair now logs the sum of the generations in every group before it compares, and a leader whose metadata has less accepts no delivery, acknowledgement or correction.

| Option | Assessment |
|---|---|
| Wait for the metadata of both replicas | No repair could run beside a dead node. |
| Poll the store after each election | Credits would stop after a handover in an outage of the store. |
| Log each generation | Up to 4,000 numbers in each of 4,000 groups. Generations only rise, so their sum suffices. |

Cost: a command of format version 6, and one `Reconcile` per group after a recovery. The channels of a group wait until its new leader has polled the store.
The gap remains before `finalize-upgrade`, and if no available group has had a transfer.

Tests: `leader_with_outdated_metadata_changes_no_channel_behind_a_generation_fence`, `repair_logs_a_generation_fence_in_every_group`.
