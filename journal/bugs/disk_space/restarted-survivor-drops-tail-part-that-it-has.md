# A survivor on a nearly full disk waited for entries that it had

- **Found by:** A model tester of the [admission rule](../../storage/space-admission.md), whose first version had caused it.
- **Symptom:** After a restart the group served no read and no trim, and said that its tail does not fit.
- **Cause:** The check of a part's size included the entries that the log has.
- **Fix:** Only the missing entries count. The last part may take all space outside `reserve`, and the replica's share of that.
- **Tests:** `survivor_leads_again_after_a_restart_on_a_nearly_full_disk`, and the reproduction `restarted_survivor_drops_tail_part_that_it_has`.
