# A WAL record that is corrupt on every copy takes the later records out of the group

- **Found by:** reading, in pass 2.
- **Symptom:** The group waits for a forced recovery, which keeps the log up to that record. The intact later records are only
  archived for `dump --archived`. That also holds if the destroyed entries had no record, as an epoch start has none.
- **Cause:** A log has no gap, and the later entries depend on the state after the destroyed one.
- **Fix:** Open. No node can serve the group's keys across the gap. In execution A, the destroyed entry wrote key x, and in
  execution B key y. No index has its rows yet, so the disks are equal. In A only the older value of y is right, and in B only that
  of x. Equal offsets on both sides of the gap do not help: it can hold a declined payment, whose retry must not apply, or a trim.
- **Option not built:** A lost range with unknown keys would keep the later records readable. But every key that was not written after it would fail with
  `DATA_DAMAGED`, as would unused idempotency keys, and the producers' state after the gap would have to be invented.
  The forced recovery instead leaves a consistent prefix in a new generation, with the operator's consent, and destroys nothing.
- **Not ended by** the fix of [corrupt-log-end-loses-later-records](corrupt-log-end-loses-later-records.md): here an entry is destroyed, and not a link.
- **Window:** The entries since the last checkpoint, which is at most 64 MiB or ten minutes ago.
- **Test:** The reproduction of this name, which is expected to fail.
- **No attempt was made in 0.6.0:** The argument above does not cover the script, which reads a key that was written after the gap. It also holds only for today's format, so this is no proof that no fix exists. The sector checksums could correct one flipped bit, which is the script's trigger and
  not the kind: a lost sector needs a parity sector for each flush, in another page. That changes the WAL's format and doubles the pages of a small flush. Neither was tried.
