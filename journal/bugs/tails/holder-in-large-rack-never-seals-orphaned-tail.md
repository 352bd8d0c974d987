# In a rack of four or more nodes, a holder never sealed the tail of a dead survivor

- **Found by:** A model tester of tails and elections.
- **Symptom:** The holder lost power 20 s after the survivor's death. Its complete tail counted as unverified, and `cluster recover` needed `--accept-data-loss`.
- **Cause:** A holder dials only its own two candidates, and forgot any other node when the link closed. So it never suspected the leader (T3). With three nodes per rack, each is a candidate of each other.
- **Fix:** The node keeps the failure detector of each leader of an open tail.
- **Cost:** None.
- **Tests:** `holder_in_a_large_rack_seals_the_tail_of_a_dead_survivor`. `every_outage_has_a_complete_tail_that_elects_the_peer` checks the whole kind with 2 to 6 nodes per rack.
