# The writes that a fence committed got no node record

- **Found by:** a model tester of pass 2.
- **Symptom:** A survivor started on a snapshot with its marker from before the fence, paired, and lost a write that was in flight at the failover.
- **Cause:** The first version of [the record for each batch](../../protocol/record-per-batch.md) let the fence commit its epoch's first entry and all before it. A restarted
  pair does not read the register.
- **Fix:** Those entries wait for a record too. The writes in flight at a failover take one store write longer.
- **Test:** The script of this name.
