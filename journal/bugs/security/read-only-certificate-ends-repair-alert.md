# A read-only certificate ended the alert of an incomplete repair

- **Found by:** A model tester of the clients and of security. No release had the bug.
- **Symptom:** After its `cursor delete credits-remainder`, the trial balance was +100 without an alert. With 64 plain cursors, `--accept-incomplete` failed.
- **Cause:** The alert is a plain cursor, which every reader may change.
- **Fix:** That name needs the role of a trim, and counts toward no limit.
- **Cost:** None.
- **Test:** `only_operators_and_nodes_change_the_cursor_of_an_incomplete_repair`, `cursor_of_an_incomplete_repair_fits_beside_the_most_plain_cursors`, and the script of this name.
