# Steady appends stopped a backfill

- **Found by:** A model tester, as a regression of the [backfill's window](backfill-to-slow-holder-never-ends.md). No release had the bug.
- **Symptom:** With 20 MB/s and flushes of 100 ms, a backfill of 3 MB sent almost nothing, and no write became protected.
- **Cause:** The window of 1 MiB counted all bytes in flight on the link, also those of the appends.
- **Fix:** It counts only the parts of backfills and prefills.
- **Cost:** None.
- **Test:** `backfill_ends_while_appends_keep_megabytes_in_flight_to_the_holder`.
