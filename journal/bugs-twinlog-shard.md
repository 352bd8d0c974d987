- A call that waited for a disk read had no timeout, so a stalled disk or a key index under repair held it for ever (simulation seed 193). Disk reads now expire like every other queue.
- A group whose peer and learner were both behind repeated bulk transfers for ever: each waited for the other's transfer, and new segments appeared meanwhile (simulation seed 13164). A further transfer must now be at most half as large as the last one; otherwise entries follow, which always converge.
