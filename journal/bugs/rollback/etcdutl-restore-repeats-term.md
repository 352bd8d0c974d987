# etcd's own restore repeated a term, and a fenced replica was elected

- **Found by:** a model tester of 0.6.0 (`etcdutl_restore_elects_fenced_replica`).
- **Symptom:** A fenced replica that started alone on the restored etcd acknowledged balance 11 at offset 1, where the group had acknowledged 101.
- **Cause:** [The guard against restores](restored-store-elects-fenced-replica.md) took the cluster ID plus the Raft term as a value that no restore repeats. `etcdutl snapshot restore` derives the same
  ID from the same peer URLs and token, and writes a new log in term 1 (`saveWALAndSnap` in its source). Its later elections repeat every further term, so stored attestations of any term could admit a node.
- **Fix:** A log entry raises the revision by at most 1, so the commit index minus the revision never falls. A restore keeps the revision and starts a new log. The key `incarnation` has a lower bound of that difference.
  A node that finds a lower one writes a new bound with a random ID, and the ID is part of the term. That write is needed, because entries that change no key raise the difference again.
- **Cost:** One `Status` call per node and period. A false alarm only changes the term, as an election does. etcd 3.4.42, 3.5.28 to 3.5.31 and 3.6.9 to 3.6.11 give their status only to the role `root`.
  Another user then has no term, and each start of a node waits for a new record of another node.
- **Tests:** The script, `each_restore_of_a_snapshot_starts_a_new_term`, `term_is_constant_during_writes_to_other_members` and `term_is_unknown_to_a_user_who_may_not_read_the_log_index`.

| Option | Verdict |
|---|---|
| Require a new `--initial-cluster-token` in the manual | The default procedure would still lose writes. |
| Treat terms 2 and 3 as unknown | A restored etcd reaches every term. And most stay in term 2, so the survivor of two nodes could never restart alone. |
| Raise etcd's term | `MoveLeader` needs `root` and a second member. |
| The remaining times of two leases, which a new leader resets | Needs seconds after each election, and lease checkpoints put them into the snapshot. |
| The process start time in `/metrics` | It is per member, and can be hidden. |

## Where features meet

| Feature | Effect |
|---|---|
| A failover, one copy with a tail, a move or rebuild | None. The term delays only a starting node, and a running one attests a new term as before. |
| A forced recovery and its repair, backup and restore, retention | None. The key is independent of the store identity. |
| A full disk | A full node still attests. A full etcd needs no write unless the key is missing or etcd was restored. |
| Access lists | The key is within the prefix. See the cost for the role `root`. |
| A wrong clock | The rule uses no clock. |
| The rolling upgrade | The first ID is 0, so 0.6.0 computes the same terms. After a restore during the upgrade, a node needs a second one of its own release. |

## What remains

- A snapshot from before the first node of 0.7.0 ran lacks the key, and its restore stays hidden from a node that has been down since.
- Before any node checks it, the restored etcd logs more entries without a change than the snapshot has revisions, for example for other clients. Each record of a node adds a revision.
