# Journal

One file for each design decision, with the options that were tried and their figures. [bugs/](bugs/) has one for each bug, named after its reproduction.

## State of the project

- [Baseline](baseline.md)
- [Tests that are less strict than at 0.3.0](changed-tests.md)
- [What the fixes cost](cost-of-fixes.md)
- [Sixteen contradictions between the documents of 0.3.0](document-contradictions.md)
- [Open problems](open-problems.md)
- [The work after 0.3.0 that CI refused](refused-work.md)
- [Releases compared](release-comparison.md)

## Checks

- [The floor, and the comparison with etcd](floor.md)
- [Checking tens of millions of calls](history-checker.md)
- [The independent check](independent-check.md)
- [Injecting silent cuts without root](link-faults.md)
- [The load generator](load-generator.md)
- [Checking the real consensus code](model-check.md)
- [An outside check of access lists, histories and relays](outside-check-of-access.md)
- [An outside check of tail replicas](outside-check-of-tails.md)
- [An outside check of transfers, holds and snapshots](outside-check-of-transfers.md)
- [An outside check of the witness, the metadata deltas and lost racks](outside-check-of-witness.md)
- [Outside check of backup, restore and consumers](outside-check-of-backup.md)
- [An outside check of retained tails and the repair of channels](outside-check-of-repair.md)
- [Outside checks of 0.5](outside-checks-0.5.md)
- [Review of the protocol changes of 0.5.0](review-of-protocol-0.5.md)
- [Runs on separate machines](separate-machines.md)
- [The deterministic simulation](simulation.md)
- [Measuring and checking transfers](transfer-benchmark.md)
- [Cache misses of transfers](transfer-cost.md)
- [Telling a damaged end of the WAL from a torn one](wal-sector-checksums.md)

## Protocol and failover

- [Bulk catch-up and its pace](bulk-catch-up.md)
- [Catch-up by transfers](catch-up-by-transfers.md)
- [Catch-up over a long round trip](catch-up-over-a-long-round-trip.md)
- [The shape of the consensus core](consensus-core.md)
- [When to suspect a peer](failover-timing.md)
- [Failover to one rack](failover-to-one-rack.md)
- [The stall of a takeover](takeover-preparation.md)
- [Verdicts that no delay can produce](false-verdicts.md)
- [The work after a heal](heal-storm.md)
- [Heartbeats in a large cluster](heartbeats.md)
- [A late mount, and a flag that is left in place](late-mounts.md)
- [The record of a node (R17)](node-record.md)
- [Who dials a peer, and which connection wins](peer-transport.md)
- [Pipelined writes of the node record](pipelined-record.md)
- [The shard's decisions as pure functions](policy-functions.md)
- [A node record for each batch on one copy](record-per-batch.md)
- [Tail replicas in the shard](tail-replicas-in-the-shard.md)
- [Tail replicas: the protocol](tail-replicas.md)
- [Repair and takeover from a tail](tail-takeover.md)
- [When a write has two copies](two-copy-reports.md)
- [Ages that one wrong clock cannot change](wrong-clocks.md)

## Witness

- [Batches and a WAL in the CAS service](cas-service-throughput.md)
- [The CAS service: transport, failover and empty disks](cas-service.md)
- [Which versions of etcd twinlog accepts](etcd-versions.md)
- [Versions and absent keys on etcd and S3](external-stores.md)
- [The chunks of interrupted metadata edits](metadata-uploads.md)
- [Partial failures of a CAS process](partial-failures-of-the-cas-service.md)
- [What the probe of a tail epoch must prove, and how it is spaced](probe-spacing.md)
- [The cost of R9's probes](probes.md)
- [Telling a lost witness reply from a slow witness](register-scheduler.md)
- [Probes that scale](relays.md)
- [A rack cut through a slow witness](slow-witness.md)

## Cluster operations

- [Logging and checking replicas in production](event-log.md)
- [Nodes and copies that only seem to work](failed-nodes.md)
- [Formats that can change on a live cluster](format-versions.md)
- [Both copies in one rack while the other is lost](lost-rack.md)
- [Deltas of the metadata](metadata-deltas.md)
- [Merging a node's cached metadata into the store](metadata-merge.md)
- [The migration of formats 1 to 3](migration.md)
- [Placement, moves and the controller](placement-and-controller.md)
- [Access lists](access-lists.md)
- [The backup and its files](backup.md)
- [Consumers and named cursors](consumers.md)
- [2,000 nodes on one machine](design-size.md)
- [Restoring a backup](restore.md)
- [Revoking a certificate](revocation.md)
- [History and reads from a time](statements.md)
- [Slow nodes](slow-nodes.md)

## Storage

- [The cost of checkpoints and merges](background-cost.md)
- [Pacing background I/O](background-io.md)
- [A damaged block on the only copy](damaged-only-copy.md)
- [Full disks](full-disks.md)
- [One scheduler for a disk's background I/O](io-scheduler.md)
- [Filters, inline balances and the key cache](key-filters.md)
- [The key index](key-index.md)
- [Costs that grew with the key index](large-key-index.md)
- [Retained tails](retained-tails.md)
- [The cost of retention](retention-cost.md)
- [Combining two replicas that have both lost entries](row-recovery.md)
- [Scanning the live keys](scan.md)
- [Segments, trimming and the manifest](segments.md)
- [The parts of storage](storage-parts.md)
- [The shared WAL](wal.md)

## Requests, clients and the node

- [Taking calls once per flush](call-batching.md)
- [The cost of a call in the client](client-cost.md)
- [Bounding what one client can occupy](client-limits.md)
- [The client under overload](client-overload.md)
- [Client retries, order and hedging](client-retries.md)
- [The cost of a payment on the commit path](commit-path.md)
- [Thousands of connections, and their handshakes](connections.md)
- [Carrying credits between nodes](credit-delivery.md)
- [Producers of 10,000 clients](forgetting-producers.md)
- [The stalls of unary calls, and the cost of forwarding](forwarding-cost.md)
- [Forwarding to a leader that may be unreachable](forwarding.md)
- [The cost of a call in the front end, and its behaviour under overload](front-end.md)
- [A saturated group beside others](group-isolation.md)
- [Huge pages](huge-pages.md)
- [Idempotency keys and expiring records](idempotency-keys.md)
- [The Java client, and the cost of a submission](java-client.md)
- [One memory budget](memory-budget.md)
- [The cost of a write in the node](node-speed.md)
- [Owners for the node's state](node-structure.md)
- [One shard per node](one-shard-per-node.md)
- [One iteration for each flush](poll-pacing.md)
- [How an expiry names a producer's last sequence](producer-end-markers.md)
- [Bounding the memory of producers](producer-memory.md)
- [Continuing an interrupted `append --records-file`](resumable-import.md)
- [The layers of the shard](shard-structure.md)
- [Beyond one shard thread](shard-threads.md)
- [Where the tail came from](tail-latency.md)
- [Channels for transfers](transfer-channels.md)
- [Conservation through forced recoveries](channel-repair.md)
- [Unary calls beyond a node's capacity](unary-overload.md)
