# A `Read` from a time returned earlier records during a repair

- **Found by:** A model tester with a history checker. `--histories --seed 721549` of the simulator showed it too.
- **Symptom:** The reply started 30 records, or 1.7 s, before `from_time`.
- **Cause:** The search by time ends at the start of a lost range, and relied on the read to fail there. That read waits for a repair, which had filled the range.
- **Fix:** If a page from the disk starts before `from_time`, the search is repeated after its early records. Failing the search itself was rejected: a caller whose `from_offset` is past the range needs its result.
  `History` had the same bug at both of its times, so it now drops the changes outside them, also on a page with a cursor. The simulator's checker expects that.
- **Cost:** One more search in that case.
- **Test:** `read_from_a_time_skips_the_earlier_records_that_a_repair_restores_meanwhile` and `history_until_a_time_omits_the_later_records_that_a_repair_restores_meanwhile`.
- **Lead:** If the repair ends during the search for `to_time`, a history may omit the restored changes. That is from reading.
