# Tests and the harness: what the bugs taught

## Invariants

- A test must pass for more than its default seed. [Runs with 40 seeds](tests-depend-on-seeds.md) and [with many boot IDs](storage-tests-share-boot-ids.md) exposed wrong assertions.
- A seed that misses a time bound is diagnosed, and the bound stays. A temporary longer bound separates [slow progress](throttled-move-misses-simulation-bound.md) from [a group that never pairs](seeds-that-miss-a-time-bound.md).
- The checker must know the true state of each fault, so the harness [resumes no process while any fault halts it](twinlog-harness.md).
- A copy that the checker cannot read is [a violation of its own](twinlog-harness.md), and no evidence of lost writes.
- `cargo test` [needs no program that only CI installs](test-command-needs-minio.md).

## Recurring causes

- Concurrent tests shared a resource, such as [a binary that another step rebuilt](ci-replaces-running-binary.md) or [permits of which one test needed two](process-tests-deadlock-on-permits.md).
- Another service [took the port of a stopped process](tests-depend-on-seeds.md). The tests now keep their ports bound.
- A busy machine [caused a correct failover](tests-depend-on-seeds.md) in a test that expected none. Such tests now have timeouts of 20 s or more.
- An assertion did not allow for correct behavior, such as [the second copy of the WAL](storage-tests-share-boot-ids.md) or [a subscription that retention had overtaken](twinlog-harness.md).
- The simulator's small limits create states of their own, such as [a manifest that exceeds the minimum free space](seeds-that-miss-a-time-bound.md).

## Rejected fixes

- [A counter of boot IDs for each test](storage-tests-share-boot-ids.md) made the results repeatable, but only selected IDs that pass.
- [A change of the product that served only a wrong test](../disk_space/burst-fills-disk-with-wal.md) let a disk fill, and was removed.
- [A fixed tolerance for clocks in the history checker](../time/failover-to-slower-clock-fails-check.md) would have hidden a bug of the product.
