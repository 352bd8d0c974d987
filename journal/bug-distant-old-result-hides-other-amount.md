# Another amount under a sequence of format version 1 passes if the key's previous record is distant

- **Found by:** a model tester of pass 2.
- **Symptom:** The wrong answer of `old_producer_result_hides_other_amount`, without a trim.
- **Cause:** The check reads back 1,024 records or 256 KiB.
- **Fix:** Open. An unbounded search would run for each correct retry too, and a far shorter one has stalled a node
  (`bug-old-retries-stall-node.md`).
- **Test:** The script, which is expected to fail.
