# The entries after a corrupt block of a tail go only to the archive

Left open by the fix of `corrupt_tail_block_destroys_later_writes.py`. If the survivor is lost too, the block has no other copy, and a forced recovery appends only the entries before it.

The bug is open, and no fix was tried. The later entries have balances and offsets that follow from the lost ones, so a log that continued after the gap would have credits without debits, and lack idempotency keys.
The recovery needs `--accept-data-loss`, and `dump --archived` prints the later entries.

Expected failure: `forced_recovery_appends_the_entries_after_a_corrupt_block_of_a_tail`.
