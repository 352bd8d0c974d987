# Holds did not expire after the clocks of both racks were ahead

- **Found by:** The outside check of transfers.
- **Cause:** Deadlines used timestamps, which never decrease. After a jump of a year they stood still for a year.
- **Fix:** Holds have their own time, which follows a confirmed clock back. The timer queues are sorted only while time ascends, so a step back starts all timers again.
- **Rejected:** A constant offset between the clock and the hold time. It needs no restart of timers, but `deadline_ms` would stay wrong by the jump for good.
- **Cost:** Clocks that are both behind look the same, so their correction expires holds early, like any jump ahead of both racks.
- **Tests:** `holds_expire_after_their_timeouts_once_clocks_that_were_ahead_are_corrected`, `holds_resolve_once_while_all_clocks_jump_ahead_and_back`.
