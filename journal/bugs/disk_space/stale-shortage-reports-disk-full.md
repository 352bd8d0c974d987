# A replica that had caught up reported `disk full`

- **Found by:** A model-run seed campaign after 0.3.0.
- **Symptom:** The status was wrong until the next append.
- **Cause:** A shortage was tied to the last index, which recurs after a truncation, and was also recorded for an offer of
  applied entries.
- **Fix:** It is tied to the applied index, and such offers record none.
- **Tests:** `shortage_ends_although_a_truncation_leads_to_the_same_last_index`,
  `refused_offer_of_applied_entries_is_no_shortage`.
