# Group time

## Problem

Six reproductions expired a hold or an idempotency key early: after a step of both racks' clocks, under a leader that had booted with a slow clock, after a
lowered `max_clock_offset`, and after a restore. Each time, a difference of two wall clock readings counted as elapsed time. Holds and ages had separate rules.

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
|---|---|
| Count only what monotonic clocks have measured | Never early, but every restart of both replicas extends all holds and ages, by up to the hour between two marks. A hold would outlast its deadline after plain kills. |
| Keep deadlines in a private time scale | No hold is logged again, but `deadline_ms` stays wrong by each step for good. |
| Take the latest plausible clock for deadlines | Fixes the slow leader only. One fast clock then expires the open holds. |
| **Log each step in a time mark, and move all earlier deadlines and marks by it** | One rule for holds, keys, producers, records and restores. Without a step, deadlines and ages are as before. |

## Wrong guesses

- A leader without a confirmed time first continued under its predecessor's confirmed mark. Once confirmed, it took its own lag for elapsed time. A scripted simulation showed it.
- A leader whose clock was 450 ms behind, within `max_clock_offset`, saw no step, because it had not measured the time since the last mark. Its successor had, and expired a hold
  292 ms early (1 of 2,500 seeds, by the new check of true ages). So each leader now logs a mark before its first timestamp.
- A restarted follower compared its saved time with a mark, although the two clocks were 450 ms apart (2 of 3,000 seeds). Without a confirmation on both sides, the tolerated offsets now count as a step.
- A confirmed origin was taken to mean that all nodes continue the same time. See [failover-between-clocks-expires-holds.md](../bugs/time/failover-between-clocks-expires-holds.md).

## Costs and limits

- Format version 6: 10 more bytes in a mark, and one mark for each leadership that writes.
- After a step each open hold is logged again, with a new timer. A failover between clocks that differ by over 50 ms is a step, and so is the reboot of a solo leader.
- Steps of up to 50 ms are ignored, so that the noise of synchronized clocks logs no hold again.
- A successor whose process never had a reading of a leader with an earlier time can still count their difference as elapsed. No seed has shown that.
- If both replicas reboot while both racks step, the step looks like downtime to every clock and log. It counts for holds, or else no power loss of the site could. From 0.7.0 it [ages nothing else](measured-downtime.md).
