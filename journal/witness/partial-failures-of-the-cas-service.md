# Partial failures of a CAS process

## Problem

Raft replaces a leader only when its heartbeats stop. Three reproductions stopped the service while they continued: a blocked
port, a stalled disk beside a restarted follower, and a link that loses large packets.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A follower refuses the heartbeats of a leader that it cannot reach | It misses the link that loses large packets, and one faulty follower stops a majority of two. |
| openraft's transfer of leadership | A new message, which earlier releases cannot decode. Its target must have the leader's entries, which is what fails. |
| Step down after a fixed time without a commit | If all disks are slow, the leader would step down for ever, and votes need a flush too. |
| Drop the process's own Raft requests while it stalls and the other two demonstrably work | Chosen. |

Dropping requests is a loss of messages, so it changes no rule of Raft and no format. The evidence is the reports that the
processes already exchange every 0.5 s. A report needs the reporter's port and disk. A stall counts after 1.5 s in which each
other process gave three reports, and only while those two are admitted and reach each other.

A large entry on a slow link looks like a stalled commit. So that timeout doubles with each suspension, and is reset after ten
minutes without one.

## Not covered

The signal "no report answered" needs both other processes to fail to reach this one. A leader that only one follower cannot
reach stays, and that follower reports that it is not ready.
