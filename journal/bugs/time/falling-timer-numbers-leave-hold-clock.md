# A ledger without timers kept the time of its last one

- **Found by:** The fuzz target `transfers`. No release had the bug.
- **Symptom:** A group's state differed from its own decoded encoding. That took timers with falling numbers, which no leader logs.
- **Cause:** Only the end of a timer cleared `hold_clock`, but such a new timer also empties its queue.
- **Fix:** Each record of a timer clears it if no queue is left. That costs nothing.
- **Test:** `timers_with_falling_numbers_leave_a_ledger_that_equals_its_encoding`, with the fuzzer's input.
