# One corrupt WAL record or tail block of an only copy took the later records out of the group

- **Found by:** reading, in pass 2.
- **Symptom:** The group waited for a forced recovery, which kept the log up to that record. The intact later records were only archived for `dump --archived`.
  A last WAL frame whose header and one record were both corrupt was dropped.
- **Cause:** A log has no gap, the later entries depend on the state after the destroyed one, and a disk had each entry once.
- **Fix:** From format version 6, the WAL has each page twice, and a tail file has Reed-Solomon parity. One corrupt or unreadable page then loses nothing.
  See [the options](../../storage/redundancy-of-an-only-copy.md).
- **Cost:** The WAL writes and takes twice the bytes, and `reserve` takes 512 KiB more. A tail takes 7% more of its budget. A holder keeps 8 MiB of tables for the code.
- **Tests:** `wal_copies.rs`, `corrupt_or_unreadable_page_of_a_tail_file_costs_no_entry`, `forced_recovery_appends_the_entries_after_a_corrupt_block_of_a_tail`, and the reproduction.
  The older tests of corruption now corrupt both copies of a WAL page, or the parity too.

## What remains

Corruption of both copies of a sector on every replica, a deleted file, or more than the parity corrects. No finite redundancy ends that.
The later entries cannot then stay without wrong answers. In execution A the destroyed entry wrote key x, and in B key y. No index has its rows yet, so the disks are equal,
and only a refusal for every older key is right in both. The same holds for each unused idempotency key, for ever. The forced recovery instead leaves a consistent
prefix in a new generation, with the operator's consent, and archives the rest. `corruption_of_both_copies_of_a_record_costs_no_later_entry` is expected to fail.
