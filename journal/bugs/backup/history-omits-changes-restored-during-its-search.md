# A `History` omitted the changes that a repair restored during its search

- **Found by:** A model, by reading.
- **Symptom:** The page succeeded without a change before its `to_time`.
- **Cause:** The search for that time ends before a lost range, and the range then extends it. If a repair ended in between, no range was left.
- **Fix:** The searches are repeated if the lost ranges have changed since their job.
- **Cost:** One more job in that case.
- **Test:** `history_has_the_records_that_a_repair_restores_during_its_search_by_time`.
