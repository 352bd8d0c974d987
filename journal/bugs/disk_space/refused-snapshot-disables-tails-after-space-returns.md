# A rejected snapshot disabled a node's tails after space had returned

- **Found by:** A model tester of storage.
- **Symptom:** A node with 1,993 MiB free reported `disk full` and a tail budget of 0, so credits waited.
- **Cause:** Only new entries ended the record of a rejected snapshot, and its leader was dead.
- **Fix:** The record counts only while its known size does not fit, or for 10 s after a download has run out of space. The first
  version lacked those 10 s. The known size is a lower bound, so simulated followers failed every download without reporting it.
- **Cost:** None.
- **Tests:** `shortage_ends_without_a_further_offer_once_the_snapshot_would_fit`,
  `shortage_lasts_while_downloads_run_out_of_space`, and the reproduction `refused_snapshot_disables_tails_after_space_returns`.
