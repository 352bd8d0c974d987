# Consumers and cursors: what the bugs taught

## Invariants

- A delayed attempt must not undo a later call. Each change of a cursor has a `cursor_version`, which a later [rewind](late-commit-undoes-cursor-rewind.md) or [deletion](late-commit-recreates-deleted-cursor.md) supersedes.
- A cursor advances only past delivered records. Output that is still [in a pipe](tail-cursor-passes-unread-pipe.md) or [in a socket](tail-cursor-passes-unread-socket.md) has not been delivered.
- After a forced recovery, [a missing cursor is an error](recovery-drops-new-cursor-silently.md), because the recovery may have lost it.
- A consumer whose start is uncertain [starts early](late-consumer-start-replays-records-after-reboot.md) rather than skip a record.
- A change of several groups is "not applied" [only if that holds in every group](partial-commit-reported-as-not-applied.md).

## Recurring causes

- A late consumer finds its start by time, and that search failed after [steps of the clocks](late-consumer-start-skips-records-after-clock-step.md) and [reboots](late-consumer-start-skips-records-after-reboot-of-both.md). It now counts only measured time.
- Groups shared a queue or a schedule, so [one slow node](slow-groups-occupy-consumer-reads.md) or [one group's backlog](slow-consumer-starves-groups.md) starved the others.
- Timeouts confused a slow link with a dead node. They [discarded replies in transit](slow-link-starves-consumer.md), and the fix then [mistook a pause for a slow link](consumer-pause-delays-its-failover.md).
- An idle stream did not notice that its node was [fenced](consume-stream-stays-on-fenced-node.md) or [replaced](consumer-stays-on-forgotten-solo-leader.md).
- Commits shared a loop with delivery, so they stopped [when no page arrived](documented-consumer-exits-in-outage.md) or [while a write blocked](tail-skips-commits-behind-slow-pipe.md).

## Rejected fixes

- [Requiring two copies for a first commit](recovery-drops-new-cursor-silently.md) would stop new consumers in an outage, and covers neither two lost disks nor a restore.
- [Dating records only by samples in memory](late-consumer-start-skips-records-after-clock-step.md) fails because a restart loses the samples, and a catch-up dates old records as new.
- [Ending a stream whenever all its groups stall](consume-stream-stays-on-fenced-node.md) would end streams of one group at an ordinary slow failover.
- [Smaller HTTP/2 frames](slow-link-starves-consumer.md) would cost the node a write for each frame.
