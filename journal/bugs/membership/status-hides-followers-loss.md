# The status hid that only the leader had restored a lost range

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** For up to 2 s the group was `paired` without lost records, and the former replica was removed, while the follower
  lacked the records.
- **Cause:** The follower kept the leader's earlier answer that it lacks them too, so it reported no damage until it asked
  again.
- **Fix:** A replica remembers whom it has refused. After a repair or fill it presumes those peers damaged until they have been
  healthy for 6 s, which is three times their interval between requests. That holds back removals and `two_copy_offset`, and the
  leader reports `catching_up`. The bound is one of time, because a message for it would need a new format version. Comparing
  both lists of lost offsets in the status was rejected: equal ranges of a compacted log can have different offsets.
- **Tests:** The simulation `replaced_peer_that_returns_refills_both_replicas_before_its_removal`, and the reproduction
  `status_hides_followers_loss`.
- **Cost:** Such a group is `catching_up` for 6 s.
- **Remainders, fixed in pass 2:** A leader's restart lost the guard and all reports of its peer's damage, and a peer whose
  request was delayed outlasted the guard. A replica now drops a node's answer when a new process of that node connects, and
  relies on it for only 5 s. It sends its damage as the first items of each new link, so the leader knows it before it can be
  paired. The tests are `answer_that_the_peer_lacks_a_range_ends_with_its_process_or_after_five_seconds` and
 
  `restarted_leader_counts_no_damaged_record_of_its_peer_as_a_second_copy`. If answers take over 3 s, a group with lost ranges is shown as `catching_up` at
  times.
- **With the peer down:** A restarted leader then still counted the peer's damaged records in `two_copy_offset`. From format
  version 4 its next manifest stores the report. The last test above depends on this part. No test was seen to fail without the
  reports on a new link.
