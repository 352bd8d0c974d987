# `credits repair` of 0.5.0 lost money and ended the alert

Found by a model tester of the [copies of debits](../../ledger/copies-of-debits.md). After a trim past a pending debit and the loss of a rack, the old command advised `--accept-incomplete`.
That left a trial balance of -100 and no unchecked group, and the new command then found nothing to do.

Cause: only the command reads the copies and creates the cursor `credits-remainder`. A node accepted the `Reconcile` of any release.

Fix: from format version 6 on, a leader refuses a correction or a check without `has_read_debit_copies`, and names the release to use.

Cost: after `finalize-upgrade`, a repair needs the new binary. One that overlaps the finalization fails, and is safe to repeat.

Open: a leader of 0.5.0 does not count `credits-remainder`, so the alert of an incomplete repair needs an upgraded leader.

Test: `correction_of_release_0_5_is_refused_from_format_version_6`. Script: `old_repair_command_loses_money_without_alert.py`.
