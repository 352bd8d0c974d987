# A backfill to a slow holder never ended

- **Found by:** A model tester of storage.
- **Symptom:** 727 MiB of backfills for a tail of 381 MiB, ten changes of holder, and no protection after 75 s. The holder exceeded its memory budget.
- **Cause:** A backfill waited only for the flush of the holder's WAL. The holder withheld its window until its checkpoint had caught up, was suspected for that, and lost the unretained tail.
- **Fix:** A part of a backfill waits for the window, like that of a prefill.
- **Cost:** None.
- **Test:** `backfill_waits_for_the_checkpoints_of_a_slow_holder`.
