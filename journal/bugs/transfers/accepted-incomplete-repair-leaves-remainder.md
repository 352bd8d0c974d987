# `--accept-incomplete` ended the alert at a wrong trial balance

Left open by the fix of [the trimmed records](incomplete-repair-breaks-conservation.md), and shown by a model tester. After the correction the ends of the channel agreed, so nothing showed the remainder.

No command can tell whether the trial balance is right, because `append --add` also changes the sum. To leave the recovered group unchecked would let the next repair end the alert, and would hold all trims.

Fix: before an incomplete correction, the command creates the plain cursor `credits-remainder` in the destination. A group with that cursor counts as unchecked, and each repair names it.
The operator deletes it after correcting the trial balance. A cursor needs no new format, and backups have it.

Cost: each repair lists that cursor in all groups. Whoever may delete plain cursors can end the alert.

Test: `accepted_incomplete_repair_leaves_its_destination_unchecked_until_the_cursor_is_deleted`. Script: `accepted_incomplete_repair_leaves_remainder.py`.
