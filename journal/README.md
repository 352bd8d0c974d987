# Journal

One file for each design decision, with the options that were tried and their figures. [bugs/](bugs/README.md) has one for each bug, and a page of invariants and rejected fixes for each area.
[Open problems](open-problems.md) leads to every known fault and missed target.

## Protocol and failover

- [Bulk catch-up and its pace](protocol/bulk-catch-up.md)
- [Catch-up by transfers](protocol/catch-up-by-transfers.md)
- [Catch-up over a long round trip](protocol/catch-up-over-a-long-round-trip.md)
- [The shape of the consensus core](protocol/consensus-core.md)
- [When to suspect a peer](protocol/failover-timing.md)
- [Failover to one rack](protocol/failover-to-one-rack.md)
- [One claim decides a cut](protocol/takeover-claim.md)
- [A takeover that leaves the witness to the fences](protocol/quiet-takeover.md)
- [The longest stalls after a leader hangs](protocol/hung-leader.md)
- [The stall of a takeover](protocol/takeover-preparation.md)
- [Verdicts that no delay can produce](protocol/false-verdicts.md)
- [The work after a heal](protocol/heal-storm.md)
- [A catch-up that the rack link paces](protocol/catch-up-pacing.md)
- [What delays payments in a catch-up](protocol/catch-up-timeline.md)
- [Heartbeats in a large cluster](protocol/heartbeats.md)
- [A late mount, and a flag that is left in place](protocol/late-mounts.md)
- [The record of a node (R17)](protocol/node-record.md)
- [Who dials a peer, and which connection wins](protocol/peer-transport.md)
- [Pipelined writes of the node record](protocol/pipelined-record.md)
- [The shard's decisions as pure functions](protocol/policy-functions.md)
- [Other nodes stand in for the record](protocol/wal-position-keepers.md)
- [A node record for each batch on one copy](protocol/record-per-batch.md)
- [Tail replicas in the shard](protocol/tail-replicas-in-the-shard.md)
- [Tail replicas: the protocol](protocol/tail-replicas.md)
- [Repair and takeover from a tail](protocol/tail-takeover.md)
- [When a write has two copies](protocol/two-copy-reports.md)
- [Ages that one wrong clock cannot change](protocol/wrong-clocks.md)
- [Who may delete a tail](protocol/deletion-of-tails.md)
- [Background commands in a tail](protocol/background-commands.md)
- [A pair leaves its tails without the witness](protocol/release-of-sealed-tails.md)
- [The first command of a tail](protocol/first-command.md)
- [A slow machine leaves the commit path](protocol/bypass-epochs.md)

## The node and the commit path

- [Where the time goes](node/where-the-time-goes.md)
- [Taking calls once per flush](node/call-batching.md)
- [Bounding what one client can occupy](node/client-limits.md)
- [The cost of a payment on the commit path](node/commit-path.md)
- [150,000 transfers per second through a rack cut](node/transfers-through-a-cut.md)
- [Thousands of connections, and their handshakes](node/connections.md)
- [Producers of 10,000 clients](node/forgetting-producers.md)
- [The stalls of unary calls, and the cost of forwarding](node/forwarding-cost.md)
- [Forwarding to a leader that may be unreachable](node/forwarding.md)
- [The cost of a call in the front end, and its behaviour under overload](node/front-end.md)
- [A saturated group beside others](node/group-isolation.md)
- [Huge pages](node/huge-pages.md)
- [What an operator sees of a fault](node/observability.md)
- [One memory budget](node/memory-budget.md)
- [The cost of a write in the node](node/node-speed.md)
- [Owners for the node's state](node/node-structure.md)
- [One shard per node](node/one-shard-per-node.md)
- [One iteration for each flush](node/poll-pacing.md)
- [gRPC on the shard's thread, without pacing](node/shared-thread.md)
- [How an expiry names a producer's last sequence](node/producer-end-markers.md)
- [Bounding the memory of producers](node/producer-memory.md)
- [The layers of the shard](node/shard-structure.md)
- [Beyond one shard thread](node/shard-threads.md)
- [The shard's thread and the WAL thread on one CPU](node/thread-pinning.md)
- [Where the tail came from](node/tail-latency.md)
- [Background work takes turns](node/background-turns.md)
- [Unary calls beyond a node's capacity](node/unary-overload.md)

## Storage

- [Telling a damaged end of the WAL from a torn one](storage/wal-sector-checksums.md)
- [Parity instead of the WAL's second copy](storage/wal-parity.md)
- [Where the bytes of a transfer go](storage/bytes-of-a-transfer.md)
- [The cost of checkpoints and merges](storage/background-cost.md)
- [Pacing background I/O](storage/background-io.md)
- [A damaged block on the only copy](storage/damaged-only-copy.md)
- [Full disks](storage/full-disks.md)
- [One admission rule for space](storage/space-admission.md)
- [One scheduler for a disk's background I/O](storage/io-scheduler.md)
- [Filters, inline balances and the key cache](storage/key-filters.md)
- [The key index](storage/key-index.md)
- [Costs that grew with the key index](storage/large-key-index.md)
- [Retained tails](storage/retained-tails.md)
- [The cost of retention](storage/retention-cost.md)
- [Combining two replicas that have both lost entries](storage/row-recovery.md)
- [Scanning the live keys](storage/scan.md)
- [Scans that cost as much as their result](storage/scan-index.md)
- [Segments, trimming and the manifest](storage/segments.md)
- [The parts of storage](storage/storage-parts.md)
- [The shared WAL](storage/wal.md)
- [Redundancy in the WAL and in tail files](storage/redundancy-of-an-only-copy.md)

## Transfers, backups and readers

- [Cache misses of transfers](ledger/transfer-cost.md)
- [Access lists](ledger/access-lists.md)
- [What a grant reveals](ledger/hidden-balances.md)
- [Idempotency keys and hold IDs of several names](ledger/shared-ids.md)
- [The backup and its files](ledger/backup.md)
- [Consumers and named cursors](ledger/consumers.md)
- [Restoring a backup](ledger/restore.md)
- [A backup and a restore in parts](ledger/divided-backup.md)
- [Statements from the archive](ledger/archive.md)
- [History and reads from a time](ledger/statements.md)
- [Carrying credits between nodes](ledger/credit-delivery.md)
- [Credits that share the flushes and packets of calls](ledger/shared-flushes.md)
- [Idempotency keys and expiring records](ledger/idempotency-keys.md)
- [Channels for transfers](ledger/transfer-channels.md)
- [Conservation through forced recoveries](ledger/channel-repair.md)
- [Exact snapshots in a backup](ledger/exact-snapshots.md)
- [Group time](ledger/group-time.md)
- [The time across a reboot](ledger/measured-downtime.md)
- [A holder in the other rack](ledger/holder-in-the-other-rack.md)
- [Keeping the records that a repair needs](ledger/records-for-a-repair.md)
- [Copies of debits](ledger/copies-of-debits.md)
- [Overdue holds after a restore](ledger/overdue-holds.md)
- [Advancing the repair cursor](ledger/advancing-repair-cursor.md)
- [Ledgers and the rules of accounts](ledger/account-rules.md)
- [The identity of a payment](ledger/payment-identity.md)
- [Holds for cards](ledger/card-holds.md)
- [The day's close](ledger/days-close.md)
- [A file of transfers](ledger/transfer-files.md)
- [Credits wait for both racks](ledger/credits-wait-for-both-racks.md)
- [Credits cross the rack link after their debits](ledger/credits-after-their-debits.md)
- [A rebuild stops nothing](ledger/rebuild-stops-nothing.md)

## Witness

- [Batched reads of node records](witness/batched-reads.md)
- [Relays that cost no round trip, and no window of loss](witness/parallel-relay-reads.md)
- [Reading etcd in one round trip](witness/all-member-reads.md)
- [A large cluster multiplied its own storm](witness/storm-amplification.md)
- [Batches and a WAL in the CAS service](witness/cas-service-throughput.md)
- [The CAS service: transport, failover and empty disks](witness/cas-service.md)
- [Which versions of etcd twinlog accepts](witness/etcd-versions.md)
- [Versions and absent keys on etcd and S3](witness/external-stores.md)
- [The chunks of interrupted metadata edits](witness/metadata-uploads.md)
- [Partial failures of a CAS process](witness/partial-failures-of-the-cas-service.md)
- [What the probe of a tail epoch must prove, and how it is spaced](witness/probe-spacing.md)
- [The cost of R9's probes](witness/probes.md)
- [Telling a lost witness reply from a slow witness](witness/register-scheduler.md)
- [Probes that scale](witness/relays.md)
- [A rack cut through a slow witness](witness/slow-witness.md)

## Cluster operations and scale

- [Where the time goes at full size, in 0.6.0](cluster/full-size-0.6.md)
- [The same during the work on 0.7.0](cluster/full-size-0.7.md)
- [Runs on separate machines](cluster/separate-machines.md)
- [All leaders in one rack](cluster/leader-rack.md)
- [Logging and checking replicas in production](cluster/event-log.md)
- [Nodes and copies that only seem to work](cluster/failed-nodes.md)
- [Formats that can change on a live cluster](cluster/format-versions.md)
- [Both copies in one rack while the other is lost](cluster/lost-rack.md)
- [Rebuilds from many nodes to many, and the return of a rack](cluster/rebuild-from-many-to-many.md)
- [Deltas of the metadata](cluster/metadata-deltas.md)
- [Merging a node's cached metadata into the store](cluster/metadata-merge.md)
- [The migration of formats 1 to 3](cluster/migration.md)
- [Placement, moves and the controller](cluster/placement-and-controller.md)
- [A rebalance by size](cluster/rebalance-by-size.md)
- [2,000 nodes on one machine](cluster/design-size.md)
- [The metadata and the status at 2,000 nodes](cluster/calls-to-all-nodes.md)
- [Revoking a certificate](cluster/revocation.md)
- [Slow nodes](cluster/slow-nodes.md)
- [Which disks have a group's writes](cluster/copies-of-a-group.md)
- [Access lists on a node with outdated metadata](cluster/outdated-access-lists.md)

## Clients

- [The cost of a call in the client](clients/client-cost.md)
- [The client under overload](clients/client-overload.md)
- [Client retries, order and hedging](clients/client-retries.md)
- [Clients learn of a takeover in one step](clients/takeover-notices.md)
- [A thousand clients on four nodes](clients/many-clients.md)
- [The Java client, and the cost of a submission](clients/java-client.md)
- [Continuing an interrupted `append --records-file`](clients/resumable-import.md)
- [Late cursor calls](clients/late-cursor-calls.md)
- [The start of a consumer whose group answers late](clients/late-start.md)

## Checks

- [The floor, and the comparison with etcd](checks/floor.md)
- [Checking tens of millions of calls](checks/history-checker.md)
- [The independent check](checks/independent-check.md)
- [Injecting silent cuts without root](checks/link-faults.md)
- [The load generator](checks/load-generator.md)
- [Checking the real consensus code](checks/model-check.md)
- [An outside check of access lists, histories and relays](checks/outside-check-of-access.md)
- [An outside check of tail replicas](checks/outside-check-of-tails.md)
- [An outside check of transfers, holds and snapshots](checks/outside-check-of-transfers.md)
- [An outside check of the witness, the metadata deltas and lost racks](checks/outside-check-of-witness.md)
- [Outside check of backup, restore and consumers](checks/outside-check-of-backup.md)
- [An outside check of retained tails and the repair of channels](checks/outside-check-of-repair.md)
- [Outside checks of 0.5](checks/outside-checks-0.5.md)
- [The last outside check of 0.5.0](checks/final-check-0.5.md)
- [Review of the protocol changes of 0.5.0](checks/review-of-protocol-0.5.md)
- [Review of the tests that changed for 0.6.0](checks/review-of-changed-tests-0.6.md)
- [Review of the tests that changed for 0.7.0](checks/review-of-changed-tests-0.7.md)
- [Tests of 0.7.0 from outside](checks/outside-tests-0.7.md)
- [Review of the proofs for the open bugs of 0.6.0](checks/review-of-proofs-0.6.md)
- [The deterministic simulation](checks/simulation.md)
- [A benchmark of large clusters in the simulator](checks/simulated-benchmark.md)
- [Measuring and checking transfers](checks/transfer-benchmark.md)
- [The final check of 0.6.0](checks/final-check-0.6.md)
- [The tests that had been loosened before 0.6.0](checks/restored-tests.md)

## Releases

- [Baseline](releases/baseline.md)
- [The time of a build and of CI](releases/build-time.md)
- [The state of the work on 0.7.0](releases/state-of-0.7.md)
- [Tests that are less strict than at 0.3.0](releases/changed-tests.md)
- [What the fixes cost](releases/cost-of-fixes.md)
- [Sixteen contradictions between the documents of 0.3.0](releases/document-contradictions.md)
- [The work after 0.3.0 that CI refused](releases/refused-work.md)
- [Releases compared](releases/release-comparison.md)
- [What remains of the fixes of 0.6.0](releases/remainders-0.6.md)
- [The state of 0.5.0](releases/state-of-0.5.md)
- [What the fixes of 0.6.0 cost](releases/cost-of-fixes-0.6.md)
