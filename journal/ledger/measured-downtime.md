# The time across a reboot

## Problem

After a reboot, a leader knows the time since its group's last entry only from the wall clocks of two boots. That *downtime* can hide a step. In an idle group it reaches an hour, even after a short reboot.

- It counted as age. A power loss, a step of an hour and a trim expired an idempotency key, and a retry paid twice (`step_during_reboot_expires_idempotency_key`).
- It does not count for a consumer's start. So the reboot of one replica made a consumer repeat 20 of 20 old records, although the other replica had run throughout
  (`late_consumer_start_replays_records_after_reboot_of_one_replica`).

## Options

Only those in bold were built.

| For ages | Result |
|---|---|
| The leader adds the downtimes in the group's list of jumps to each age | Needs no format. But the list merges all but 16 jumps, and would then lose a downtime or stop retention. |
| Ask the monotonic clock of the witness or a third node | Exact while one runs, but a power loss of the site needs the next rule anyway. |
| **A flag in the time mark makes its downtime move the earlier marks, as a step does** | One rule for keys, producers and records. Holds still count it, because a late expiry of a hold is wrong too. |

| For one rebooted replica | Result |
|---|---|
| The leader logs a mark in each idle group at each pairing | An entry per group and restart, which must also precede each handover. |
| A node adopts its peer's lowest clock and first confirmation as its own | The lag of one step forward would pass from boot to boot for ever, and extend holds at each failover. |
| Use the report of any node | It may never have seen the clock that has stamped the log, so a consumer could skip records. |
| **The first frames of a link say for how long the sender has tracked the time, and its lowest clock in that period** | It counts only from the group's other replica, and shortens a downtime only after a confirmed mark. |

A node returns a peer's earlier period to it for two hours, so that a rolling reboot loses no time. An idle group with an unlogged downtime logs its next mark after a sixteenth of the shortest age.
With the hourly one, a group that reboots more often would never age.

## The wait after a reboot

With that fix, four of six recorded histories with reboots still had an early start, each after a reboot of both replicas. Some of those consumers had started over a second after the nodes.
A node had counted its time only from the first confirmation of its clock, which can wait for the witness and for the other rack. While the log has no timestamp from this process,
its whole uptime now counts (`consumer_that_starts_while_rebooted_replicas_wait_repeats_no_record`).

## Holds

A leader whose clock was 450 ms behind, which is tolerated, rebooted with a right one and led again. It counted the difference as elapsed, and a hold expired that much early.
The simulator had found it once in 108,000 seeds, and `tolerated_step_during_the_reboot_of_a_leader_expires_no_hold` repeats it. Only the peer had seen the earlier clock.

So a leader that has not tracked the time since the last entry takes the lowest clock from its peer's report, and logs the difference as a step. That difference is limited to three times `max_clock_offset`.
The report also omits each earlier step forward of both racks, which would otherwise extend the holds of an idle group by up to an hour at each reboot.

## Costs

- If all active replicas reboot, deletion by age is later by the time since the group's last entry. An idle group whose replicas both reboot every 10 s, with an age of 50 s, took more than twice that age.
- About 10 bytes in each frame of a link's first 5 s.
- A consumer still starts early if all active replicas reboot after its start, if the rebooted one leads before it has heard from its peer, or after an unconfirmed mark.

## Where features meet

| Feature | Effect |
|---|---|
| A failover | The successor keeps its dead peer's report. |
| One copy with a tail | The earlier mark yields to the rule for an empty tail. A holder's report does not count. |
| A move or rebuild | The report counts for the current peer. The state has the moved marks. |
| A forced recovery and its repair | A lost mark loses only measured time. |
| Backup and restore | A restored mark has its flag. The detection of clock jumps ignores it. |
| Retention | Later, never earlier: `step_during_a_reboot_of_both_replicas_deletes_nothing_early` and `idle_group_keeps_counting_ages_while_its_replicas_reboot`. |
| A full disk | The earlier mark is periodic, so it waits for space. |
| Access lists | None. |
| A wrong clock | The receiver takes the lower of the reported clock and its own lowest one. |
| The rolling upgrade | 0.6.0 ignores the report's new fields. The flag changes the state, so it needs format version 7. |
