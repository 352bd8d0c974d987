# A solo group without the witness counted as available

- **Found by:** A model tester of the operator's tools.
- **Symptom:** Every call failed for 40 s, while the status showed `solo` and 0 unavailable, and `TwinlogGroupsUnavailable` stayed silent.
- **Cause:** The commit monitor excluded the wait for the store, and an idle leader waits for nothing.
- **Fix:** A leader is `unavailable` once an entry has waited 5 s for the store. A solo leader is so too once its node's periodic reads of the record, which every call needs,
  have had no confirmation for 5 s and one period. The status, the metric and `recover` all use that state.
- **Cost:** A witness outage now fires the alert for solo groups.
- **Test:** `idle_survivor_without_the_store_is_unavailable_and_blocks_no_takeover`.
