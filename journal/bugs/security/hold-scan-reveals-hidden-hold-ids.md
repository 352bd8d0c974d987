# The pages of a scan revealed the IDs of hidden holds

- **Found by:** A model tester of access lists and limits.
- **Symptom:** With an ID prefix and `max_records = 1`, an empty page showed that a hidden hold had the prefix. About 250 scans gave an ID of 32 hex digits.
- **Cause:** The leader paged by the prefix, and the first node removed the hidden holds afterwards.
- **Fix:** Without `read` on all keys, the leader gets an empty prefix, and the first node applies it (`PageFilter`).
- **Cost:** Such a scan reads all holds of the group.
- **Tests:** `leader_does_not_page_holds_by_the_id_prefix_of_a_restricted_caller`, and the script `hold_scan_reveals_hidden_hold_ids`.
