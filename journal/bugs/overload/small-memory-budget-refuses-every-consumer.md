# The smallest memory budget refused every consumer

- **Found by:** A model tester that checked recorded histories against the promises.
- **Symptom:** With a budget of 128 or 192 MiB, each `Consume` of 8 groups got `RESOURCE_EXHAUSTED` on an idle node.
- **Cause:** A stream reserved a fixed amount, which was above its share of the smallest buffer.
- **Fix:** It halves its concurrent reads and its fetches until it fits. One that cannot fit gets `INVALID_ARGUMENT`, which ends a retry loop.
- **Cost:** Such a stream catches up more slowly.
- **Tests:** `consumer_of_all_groups_fits_into_the_smallest_memory_budget`, `memory_limit_reduces_the_concurrent_reads_or_is_invalid`, and the script `small_memory_budget_refuses_every_consumer`.
