# A time mark of 0.5.0 dated its later trim

- **Found by:** A model tester of the operator's tools.
- **Symptom:** `restore --until` lacked records that were trimmed after that time, in a cluster of 0.5.0 that was older than 5 s.
- **Cause:** [The check for undated commands](earlier-seal-dates-trim-of-old-release.md) took any time mark for format version 6. 0.5.0 logs them too.
- **Fix:** Only a mark with a clock reading counts.
- **Cost:** None.
- **Tests:** `time_mark_shows_version_6_only_with_a_clock_reading`, and the reproduction.
