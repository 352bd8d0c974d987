# A redirected move left a member outside the placement

- **Found by:** A model tester of pass 1.
- **Symptom:** After a failover to that member, no call reached the group, and the status showed it as solo.
- **Cause:** The redirection used a report from before the first destination had joined the pair.
- **Fix:** Each plan makes a member that the placement lacks the leaving node, which also keeps `remove-node` from deleting it.
  The command plans once more after a reversal, and the controller after each new metadata version.
- **Tests:** `first_destination_that_has_joined_the_pair_stays_placed_after_a_redirection`, and the script of this name.
- **Cost:** A failover to that member before the next plan is unreachable until then: 250 ms with a command, and a poll interval
  with the controller.
