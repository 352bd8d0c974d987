# In a witness outage, the status blamed the survivor's disk

- **Found by:** a model tester of pass 2.
- **Symptom:** `cluster status` advised a check of the disks, and showed no bytes on one copy.
- **Cause:** With [the record for each batch](../../protocol/record-per-batch.md), solo entries stay uncommitted in an outage, which counted as a stalled commit.
- **Fix:** Flushed entries that wait for the record are no stall.
- **Test:** The script of this name.
