# The seals of a backup prevented the takeover of an idle group

- **Found by:** A model tester that reviewed the design.
- **Symptom:** Beside a running backup, a group without any write since its fence stayed unavailable after its survivor's death.
- **Cause:** Each round seals every group after a change in any. A seal is a command, and a tail with a command needs consent to a takeover (T5).
- **Fix:** Seals, commits of holding cursors and time marks are [background commands](../../protocol/background-commands.md), which do not count.
- **Cost:** In a tail without another command, each of them waits for a write of the holder's record.
- **Tests:** `seals_of_a_backup_do_not_prevent_the_takeover_of_an_idle_group`, and the model's `tail-background-command`.
  `time_mark_needs_no_consent_unless_a_command_precedes_it_or_the_holder_is_reverted` replaces the test that required consent for a mark after the fence.
