# Ages that one wrong clock cannot change

## The problem

Release 0.1.0 deleted a segment when `leader's wall clock - newest timestamp >= max_age`. With a retention of 90 days, a
leader whose clock was 91 days ahead trimmed records that were seconds old, on both replicas. That is one of four cases,
because two clocks take part, the one that stamped and the one that judges, and each can be ahead or behind:

| Clock | Ahead | Behind |
|---|---|---|
| The one that judges | Deletes early | Keeps for ever |
| The one that stamped | Keeps for ever | Deletes early, once the clock is right |

Producer expiry had the same four cases. Record timestamps now never decrease within a group, so one timestamp in the
year 2100 also holds every later one of its group there.

## Options

None of the first five was built. Each fails a case on paper.

| Option | Why not |
|---|---|
| Judge by the lower of the two replicas' clocks, and stamp with the higher | A follower in 1970 stops retention, and one in 2100 moves every timestamp there. On one copy there is no second clock. |
| Refuse to trim for some time after a jump | A clock that is wrong from the start of the process never jumps. |
| Ask the witness store for the time | etcd has no such call. |
| Count only monotonic time, in memory | A restart forgets it, so a node that restarts monthly never reaches 90 days. |
| Make the timestamp itself a logical clock, which jumps only when confirmed | A survivor with a right clock that restarts after a day writes timestamps that are a day old. Closing that gap later makes those records a day older than they are. |
| A second time field in every entry | It works, with constant state per group. But every entry, segment and producer needs the field, for something that differs from the timestamp almost never. |
| **Time marks** | Chosen. |

A time mark is a log entry that says how much monotonic time has passed since the previous one, and gives the Unix time
if a majority of at least two clocks confirms it. After a confirmed mark, timestamps are believed. After an unconfirmed
one, an entry counts as written at the next mark. A healthy group logs one mark an hour and keeps two, and an append pays
for one test of a flag. Without confirmation a group logs one every 225 s and keeps at most 256. The unit test of a year
in that state finds ages underestimated by less than a tenth, from an hour to 300 days.

## What the first designs missed

- **A delayed reading looks like a clock that is behind.** A frame that is 3 s late confirms a receiver whose clock is
  3 s behind. Keeping the highest recent reading does not help on a link that stays slow. So a report echoes the
  recipient's uptime, and a reading counts only if its round trip is within `max_clock_offset`.
- **A node's own two clocks do not confirm each other.** I first let a survivor stay confirmed while its wall clock
  followed its monotonic clock. A suspended virtual machine stops both, and then stamps entries too early.
- **The order of the preferences differs for stamps and for ages.** Once marks decide ages, a timestamp that is too
  early costs nothing, while one that is too late is permanent. So among clocks that disagree a node stamps with the
  earliest one that its log does not contradict.
- **Timestamps of format version 1 reached producers.** The first 1,500 simulated seeds with a wrong clock found two
  faults, both across the upgrade. A producer kept the highest timestamp of its commands, so one from 2100 outlasted its
  later, right ones. And one from the past expired the producer at once. Results of version 1 now age by marks alone.
- **They also reached segments.** One that held a future timestamp of version 1 and also the first mark was covered neither by
  that mark's index nor by its timestamps, and stayed for ever. A scripted simulation found it. A timestamp of version 2
  now caps those before it in its segment.

## Clocks that fail together

The first rule was a majority of a node's clock and its peers'. All peers are in the other rack, so with four nodes one
rack's time source outvoted every node of the right rack. 91 days ahead for 20 s, it trimmed new records, and a repeated
payment applied twice. The simulator had only ever made one node wrong.

| Option | Result |
|---|---|
| The witness as a third vote | Not built. etcd has no clock to read, and the `Date` of S3 has a resolution of 1 s and may be a proxy's. |
| Peers of the own rack as further votes | Not built. They would tell a wrong node from a wrong rack, but not which rack is wrong, and need more connections. |
| **A node's own clock and half of its peers in the other rack must agree** | Chosen. A single wrong node is now unconfirmed instead of outvoted, which delays its deletions by up to a tenth. |

An unconfirmed node also followed its own clock for up to a day, so a step of 9 hours stayed in a solo group's timestamps. It
now continues the last confirmed time with its monotonic clock. A restart during the step looks like 9 hours of downtime
in the logs, so the confirmed time of the boot is kept in a file beside the restart marker. Only after a reboot is the
wall clock believed, and for two hours instead of a day.

## What is left

Format version 1 can log no mark and sends no reading. There a replica counts only the time that its own process has
known an entry. After the upgrade, the timestamps of version 1 are believed, unless they are in the future. Not believing
them would keep all existing data for one more retention period, and so double the disk space of a full cluster.
