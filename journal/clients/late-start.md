# The start of a consumer whose group answers late

## Problem

A consumer with `last_records` needs the end that a group had at the consumer's start. If the first status comes late, it knows only its delay. It subtracted that from the leader's
time, and each case in which that time had jumped got a rule: the replica's own samples, the steps in the time marks, the bounds for future timestamps. Testers kept finding jumps that no rule saw:
one that was not logged yet, one that no second rack had confirmed, and one [during a reboot](../bugs/consumers/late-consumer-start-skips-records-after-reboot-of-both.md).

## Options

| Option | Result |
|---|---|
| A further rule for each case | Not tried again. |
| Only the `elapsed_ms` of the marks | An idle group has one mark per hour, and each restart of both processes would lose that hour. Not built. |
| Count a downtime if the leader's time agrees with the client's clock | Exact with correct clocks, but skips records if the reboot has corrected slow clocks, which is when clocks are usually set. Not built. |
| One list of all jumps (chosen) | Never skips. Starts early by the time that nobody has measured. |

Each mark has its step, and now its downtime: the time since the last entry beyond what the node has tracked since its first confirmation in this boot. The state keeps the last 16 marks with either.
The status lists the periods between them, with the jump that the next mark would have, and the client walks back through them by its delay. This replaces the samples that were derived from marks.

It costs about 25 bytes per jump in a group's state and in `ListCursors`, and one number in `MARKER_FILE.time`. After a step back to 0.5.0, that release ignores this file once, as after a reboot.
The first version counted each `step_ms` as a jump. A solo leader that had only crashed then started consumers 1.5 s early, by its allowance for the error of ages (`late_consumer_start_replays_records_after_crash`). The downtime now cancels that allowance,
so a skip remains possible by as much as the former leader's clock has fallen behind, within `max_clock_offset`, while this node was down.
Below format version 6, only the replica's own samples show a step.

## No exact start after a reboot

Take a consumer that gets no answer for 8 s, during which both replicas reboot. The last records are stamped 9 s before the leader's present time.

- The clocks were right, and the nodes were down throughout. Those records precede the start.
- The clocks were 6 s behind until the reboot, and the client was cut off. Those records follow the start by 5 s.

The logs, the present clocks and all that the client has seen are equal, so a consumer repeats records in the first case or skips them in the second. The manual promises that it never skips one.
