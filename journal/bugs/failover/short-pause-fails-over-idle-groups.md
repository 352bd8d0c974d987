# With two nodes, a short pause failed over all idle groups

- **Found by:** a model tester of the claim.
- **Symptom:** A pause of 400 ms gave 199 of 199 idle groups a new epoch.
- **Cause:** The claim had made one silent peer a cut. The test that guarded this was changed with it, wrongly, and is restored.
- **Fix:** The winner takes idle groups only after their timeout of 600 ms, and renews its claim until then. The loser learns the result about 500 ms later than before.
- **Tests:** `idle_group_is_fenced_later_than_a_busy_one`, and the reproduction.
