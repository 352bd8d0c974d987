# A time argument in microseconds panics

- **Found by:** a model tester, by reading.
- **Symptom:** `history --from-time 1799349600000000 --to-time 2027-01-01` panicked. Alone, such a bound silently selected everything or nothing.
- **Cause:** The parser had no upper limit, and RFC 3339 cannot print a year after 9999.
- **Fix:** Every time argument must be before the year 10000. Otherwise the command exits with 2.
- **Cost:** None.
- **Test:** `every_time_argument_applies_the_utc_offset`.
