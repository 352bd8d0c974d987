# One corrupt block of a tail destroyed every later write

Found by a model tester of storage. A forced recovery stopped at the block, and the holder then deleted the whole tail.

Cause: any later generation deleted a tail, and `dump` read none.

Fix: the tail [stays as an archive](../../protocol/deletion-of-tails.md), and `dump --archived` prints every intact block. The later entries do not return to the group: like those behind a
corrupt WAL record, they may depend on the lost ones.

A corrupt link or a missing file also hid all earlier files. From format version 6, each link and the manifest name two predecessors (`missing_file_hides_no_other_file_of_its_tail`).
A second copy of each link in its own file would not survive that file. Two consecutive losses still hide the earlier files, which stay on the disk.

Test: `export_of_a_tail_skips_only_its_corrupt_block`. Script: `corrupt_tail_block_destroys_later_writes.py`.
