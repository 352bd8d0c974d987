# `--from-time` ignored a UTC offset

- **Found by:** A model tester that tried other systems' public bug reports.
- **Symptom:** `history` and `read` with `2027-01-10T01:22:22.240+02:00` covered a range that was shifted by two hours, with exit status 0.
- **Cause:** The lenient parser of `humantime` drops what follows a fraction. Three commands each had a parser of their own.
- **Fix:** One module parses the times of all commands, with the RFC 3339 parser of `chrono`, and applies every offset. `restore` and `prune` still need a full time.
- **Cost:** None.
- **Tests:** `every_time_argument_applies_the_utc_offset`.
