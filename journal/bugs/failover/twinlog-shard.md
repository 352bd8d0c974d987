- A call that waited for a disk read had no timeout, so a stalled disk or a key index under repair held it for ever (simulation; `call_that_waits_for_a_disk_read_times_out`). Disk reads now expire like every other queue.
- A group whose peer and learner were both behind repeated bulk transfers for ever: each waited for the other's transfer, and new segments appeared meanwhile (simulation; `peer_and_learner_catch_up_while_checkpoints_outpace_transfers`). A further transfer must now be at most half as large as the last one; otherwise entries follow, which always converge.
- A get whose disk read spanned a forced recovery returned values of the new generation under the old one's header (simulation; `get_that_spans_a_forced_recovery_does_not_mix_generations`). It is now refused. Review found a second case of this kind: a read that outlasted the removal of its replica was answered from the next replica of that group. A removal now refuses the reads of its group.
- After a pause, an expired append that waited for its predecessor started a disk read instead of being refused, and was answered one tick late (simulation, 1 of 100,000 seeds; the liveness check of every seed covers it). Queues now expire before disk reads.
- The limit on repeated transfers was checked only when a stream entered the queue. While the other follower had its turn, the backlog grew back to the size of the last transfer, so both took turns for 36 s (simulation, 1 of 20,000 seeds with extra bit flips, none of which mattered; `transfer_that_grows_while_it_is_queued_is_replaced_by_entries`). It is now checked again at the start, and that seed pairs after 26 s.
