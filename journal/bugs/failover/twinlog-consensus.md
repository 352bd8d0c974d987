# Bugs in twinlog-consensus

Unless noted, the random walks of `twinlog-model` found these, most of them through the liveness check. None lost a
committed entry. The regression tests are in `crates/twinlog-model/tests/scripted`.

| Bug | Fix | Regression test |
|---|---|---|
| A voter whose log did not name the candidate answered `NotLeading`, which made the candidate ask again, for ever. | Every vote request gets a vote reply, and refusals count in any term. | `candidate_wins_at_the_witness_if_its_new_peer_does_not_know_the_pair` |
| A rebooted survivor yielded to a peer with a longer log that could not win. Each retry was refused by the peer before the slower witness answered. | Once the witness is in use, a refused pre-vote no longer pauses the campaign. | `rebooted_survivor_wins_although_its_peer_has_the_longer_log` |
| A follower kept following a leader that had come back on an old disk, because that replica's term was lower or its pair did not name the follower. | A new link puts the leader in doubt until it speaks as leader again. | `follower_stops_following_a_leader_that_comes_back_with_a_lower_term` |
| An old replica that suspected its leader forgot it, and never acknowledged its pending flush. | Doubt is a flag. Acknowledgements still go to the leader of the term. | `old_replica_keeps_acknowledging_a_leader_that_it_has_suspected` |
| A campaign against a failed leader outlived the leader's recovery. | `campaign(Healthy)` turns it back to the peer. | `campaign_against_a_failed_leader_ends_when_it_is_healthy_again` |
| A candidate waited for ever for a peer of an older generation, whose `Unavailable` it ignored. | `Unavailable` counts in every generation. | `candidate_turns_to_the_witness_if_its_peer_is_in_an_older_generation` |
| A new subterm cancelled the back-off that would have read an invalid register again. | Cancelling a back-off has the effect of its expiry. | `new_subterm_does_not_end_the_rereading_of_an_invalid_register` |
| After a forced recovery and a restart, `two_copy_index` came from the previous generation. | Only epochs of the current generation count. | `restart_after_a_forced_recovery_reports_no_second_copy` |
| A new link made a follower report the commit index of a snapshot that was not installed yet. | Only a leader reports a lost second copy. | `new_link_reports_no_commit_while_a_snapshot_is_being_installed` |
| A retired replica could be recovered after a later generation, if the store was lost too. | It is refused unless the requested generation is the next one. | `retired_replica_is_not_recovered_after_a_later_generation` |
| Four stalls that need reordered messages: a held reply was replaced by that of an older request, a late `Unavailable` ended replication, and `Verified` or an acknowledgement overtook a `SynchronizeReply`. | Each of these messages is now repeated when the other side shows that it was missed. TCP does not reorder, but the check is stronger if it needs no exception. | `reordered_synchronization_requests_are_answered` and the three tests after it |
| Code review: a leader's messages ended a campaign that the register had refused. A follower that still suspected that leader then read the register, and restarted its own catch-up, at every tick. | The campaign stays, and reads again only in a new epoch. | `follower_that_suspects_a_live_solo_leader_reads_the_register_once_per_epoch` |
| Code review: with the witness down, a planned move began again right after each timeout, so the group never committed. | A move needs R7's write first. | `planned_move_returns_to_the_old_peer_until_the_witness_is_back` |
| Simulation (seeds 12770 and 23850): a leader lost power with its fence in flight, was refused as unverified, and never saw the fence land. The model had missed it, because its liveness check dropped abandoned writes. | It reads again while its log has a solo epoch above the register's. The liveness check now lands such writes last, and the scenario `late-fence` fails without the fix. A late R7 write needs no polling: whoever it admits was admitted before. | `rebooted_leader_notices_that_its_fence_has_landed_late` |
| Walk 519,957: an `Append` of an ended process arrived after its successor's `NotLeading`, and the follower waited for that leader again. A node drops the frames of a replaced link, so only the model can do this. | Only `Synchronize` confirms a leader, and a replica that does not lead corrects the reply to it. | `late_messages_of_an_ended_process_do_not_confirm_it_as_leader` |
| Simulation (seed 22201): a read waited out a cut of 6 s from the store, and that became the measured round trip. The only eligible replica then yielded to its peer for 33 s. | The wait for a peer that has answered is at most 0.5 to 1 s before its doublings, and that for a vote in the register at most 9 to 18 s. | `outages_do_not_enter_the_round_trip` |

The bound of 18 s treated a symptom, and is gone since outages stay out of the estimate (`../register-scheduler.md`).
