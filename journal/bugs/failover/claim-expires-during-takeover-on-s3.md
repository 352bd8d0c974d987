# On MinIO, a healthy winner's claim expired

- **Found by:** a model tester of the claim.
- **Symptom:** 400 groups ended with 286 leaders in one rack and 114 in the other.
- **Cause:** A renewal is a write that waits in the storm, while the losers time the claim by their fast reads.
- **Fix:** On S3 a claim lasts at least 8 s without a renewal. So the groups of a winner that fails wait that long. A write that takes even longer still splits the racks.
- **Tests:** `fast_reads_do_not_end_a_claim_before_the_minimum_of_its_store`, and the reproduction.
