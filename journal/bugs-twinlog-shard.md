- A call that waited for a disk read had no timeout, so a stalled disk or a key index under repair held it for ever (simulation seed 193). Disk reads now expire like every other queue.
