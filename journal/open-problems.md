# Open problems

Every known fault, failing seed and missed target, with its figure.

## Damage, disk space and pairing

- A replica with unknown lost keys is not refilled from a peer that has losses too, or is behind its dropped tombstones.
  Both copies are kept, and the group waits for the operator (`damaged-only-copy.md`).

## Verdicts that need an operator

- `rebuild-store` resumes a survivor on an old disk without a new generation if the store has also lost every write that
  would show it (`false-verdicts.md`).
- After the store has refused writes for a day, a node's next record can be up to a minute late.

## Clocks

- A solo leader that reboots has no second clock. Its timestamps can be up to 2 hours ahead if its clock is, and are early by
  the downtime if that exceeds 1 to 2 hours, until the other rack returns. No age is affected.

## Formats and upgrades

- Before `finalize-upgrade`, a `cluster` command of 0.1.0 can still drop the idempotency window from the store. A node of 0.3
  restores it at once, but a node of 0.2.0 has the default window until its next poll (`format-versions.md`).

## The front end of a node

- A node forwards across a dead link until the deadline. Readers are not charged for their replies.

## Clients

- 200 clients with TLS collapse: 22 to 44% of the calls fail.

## Probes and failure detection

- Solo p50 at 600 machines is 3.3 times the healthy one (target 1.4).

## Catch-up and background I/O

- Catch-up p99 is 20 to 25 ms (target 10).

## Slow nodes

- A node with over 20,000 operations/s is found slow only by its flushes, not by its network (`slow-nodes.md`).

## Cost on the commit path

- 40 µs of node CPU per payment at 400,000/s (target 20).

## Cost in storage

- With 1,000 replicas on a node, a record is written a third time after some minutes (`background-cost.md`).
- A failover to a rebuilt replica has slow lookups until its key runs are merged (`large-key-index.md`).

## Not built

- The archive, `History`, named logs, consumers, the Python package and the fleet features.
