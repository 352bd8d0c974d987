# A winner whose disk filled in a cut blocked or took the groups of the losers

- **Found by:** A model tester of the fixes to the claim. No release had the bugs.
- **Symptom:** With a slow witness, neither replica led for the whole cut. On S3, the full node led instead, and refused every append.
- **Cause:** The solo leaders of a full node read their registers each second, which renewed the claim. And that node [shortened its wait](full-survivor-waits-16-s-on-s3.md) although its peers had missed the report of its disk.
- **Fix:** The reply to a solo leader does not count as progress. The wait is short only if the peers have received a frame after the report.
- **Cost:** Those groups wait for up to 10 s and the expiry.
- **Test:** `losers_keep_the_groups_of_a_winner_whose_disk_fills_during_the_cut`, the script of this name, and `full_winner_takes_groups_on_s3`.
