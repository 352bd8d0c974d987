# `recover` advised a loss for a survivor that only lacked the witness

- **Found by:** A model tester of the fixes to the status. No release had the bug.
- **Symptom:** It advised `--accept-data-loss`, and then gave up a payment of an intact, reachable survivor. The status showed 0 B on one copy.
- **Cause:** Since [such a leader is unavailable](solo-group-without-witness-counts-as-available.md), its group counted as leaderless.
- **Fix:** The leader reports `awaits_store`. That allows a takeover from a complete tail, but no forced recovery. The status counts its bytes, and names the witness.
- **Cost:** As in 0.5.0, a forced recovery needs that node to be stopped.
- **Test:** `survivor_that_only_lacks_the_store_is_not_given_up`.
