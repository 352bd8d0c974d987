# Offers that a full follower refused cancelled its repair

- **Found by:** A model tester of pass 2.
- **Symptom:** A repair that took over 4 s never ended on a follower that was full and behind, also with 0.3.0.
- **Cause:** The receiver ended its running download, and discarded the staged data, before it decided on an offer.
- **Fix:** Only an admitted offer ends a repair.
- **Tests:** `offers_that_a_full_disk_refuses_do_not_end_its_repair`. The tester's script passed with the fix.
