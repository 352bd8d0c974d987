# A restore aged holds up to a time mark after its snapshot

- **Found by** a model tester of restores, with `restore_until_counts_later_time_mark.py`.
- **Symptom.** A hold that had 19.5 s left at the snapshot had 3.3 s left after `restore --until`, and its capture was declined.
- **Cause.** A time mark has the logical time of the previous entry, so a later one of an idle group was part of the snapshot. The outage counts from the last mark.
- **Fix.** A snapshot omits the marks whose timestamps follow it. That also applies to existing backups.
- **Cost.** None.
- **Test.** `snapshot_excludes_a_later_time_mark`. The simulator's replay follows the same rule.
