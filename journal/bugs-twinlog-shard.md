- A call that waited for a disk read had no timeout, so a stalled disk or a key index under repair held it for ever (simulation; `call_that_waits_for_a_disk_read_times_out`). Disk reads now expire like every other queue.
- A group whose peer and learner were both behind repeated bulk transfers for ever: each waited for the other's transfer, and new segments appeared meanwhile (simulation; `peer_and_learner_catch_up_while_checkpoints_outpace_transfers`). A further transfer must now be at most half as large as the last one; otherwise entries follow, which always converge.
