# Bugs

Each directory has the bug entries of one area, and a page with the invariants that they taught, their recurring causes and the rejected fixes. Read that page before you redesign the area.

An entry describes the code at the time of its fix. [The protocol](../../docs/internals/protocol.md) has today's rules, and [Open problems](../open-problems.md) leads to the faults that remain.

| Area | Subject |
|---|---|
| [backup](backup/README.md) | Backups, their snapshots, pruning and restores |
| [clients](clients/README.md) | Client libraries, retries, routing and forwarded calls |
| [consumers](consumers/README.md) | Consumers, cursors and `twinlog tail` |
| [corruption](corruption/README.md) | Corrupt or unreadable data, its repair and lost ranges |
| [disk_space](disk_space/README.md) | Full disks, the reserve file and catch-up with little space |
| [failover](failover/README.md) | Failure detection, elections and rack cuts |
| [import](import/README.md) | Exports, resumable imports and the other data commands |
| [membership](membership/README.md) | Moves, drains, removals, the controller and `--safe-to-stop` |
| [overload](overload/README.md) | Memory budgets, admission and isolation between groups |
| [recovery](recovery/README.md) | Forced recoveries and rebuilds of the witness's store |
| [retention](retention/README.md) | Retention limits and the trims that apply them |
| [rollback](rollback/README.md) | Old disks, clones, wrong mounts and restored stores |
| [security](security/README.md) | TLS, revocation and access lists |
| [tails](tails/README.md) | A survivor's second copy on a third node |
| [testing](testing/README.md) | Faults of the tests, the harness and CI |
| [time](time/README.md) | Wrong clocks, deadlines and searches by time |
| [transfers](transfers/README.md) | Credits between groups, holds and the repair of channels |
| [upgrade](upgrade/README.md) | Mixed releases and `finalize-upgrade` |
| [witness](witness/README.md) | The CAS service, etcd, S3 and relays |
