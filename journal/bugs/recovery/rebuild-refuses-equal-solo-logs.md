# `rebuild-store --disks-are-current` never resumed a group that was about to pair again

- **Found by:** A model tester of pass 3, first with power cuts of MinIO.
- **Symptom:** After a power loss of the site, a group with two intact disks needed a forced recovery.
- **Cause:** The follower had caught up in the solo epoch. No log shows which of two rebooted replicas has led, so the new register
  named the follower, which the fence in the lost store does not admit.
- **Fix:** If both logs end in the fence's epoch, either may be named. The longer one contains the other, and an empty store gets
  the same register.
- **Tests:** `remaining_register_refuses_logs_that_lack_its_fence_and_is_kept_if_it_is_of_the_new_store`, and the script of this name.
- **Follow-up:** The script's precondition failed in 1 of 36 runs, because a time mark followed the last append. It now checks the epoch.
