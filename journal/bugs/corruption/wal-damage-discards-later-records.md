# One corrupt WAL record on each replica, at different offsets, loses all later records

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** One corrupt WAL record on each replica, at different offsets, loses all later records, which are intact on both.
- **Cause:** In 0.3.0: twinlog-storage/src/recovery.rs:195 skips every later `Append` of a damaged group. Both replicas are then
  old (line 86), so none can lead or refill the other.
- **Fix:** At format version 4, recovery keeps those entries as *detached*, and the manifest holds them. An old replica without a
  leader asks the group's other nodes for each gap, and appends whatever is known to follow its log by log matching. If a forced
  recovery comes first, the detached entries are archived for `dump --archived`.
  A model tester of pass 2 noticed that nothing linked the first entry of a new term to a damaged predecessor. A WAL record now
  names that position.
- **Options not taken:** Parity pages in the WAL would cover one page in a stripe, and not the unfinished stripe. A lost range needs
  the applied state after it. Ending the old state after a restoration would need proof that the damage destroyed no vote, and
  that nothing else made the replica old. So the operator still forces a recovery, which then keeps every record.
- **Tests:** `tests/storage/detached_entries.rs`, the model's `restore-entries` scenarios, and the reproduction of this name.
- **Cost:** Two transfer messages. Until the replica is refilled or restored, each manifest repeats its detached entries.
- **What remains:** If no other replica has the damaged entry, the later ones can only be exported.
  `wal-damage-undoes-truncation.md` has the further cases that pass 3 fixed.
