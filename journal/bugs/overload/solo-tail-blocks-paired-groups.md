# The uncommitted entries of a solo group blocked a node's paired groups

- **Found by:** a model tester of pass 2. [The record for each batch](../../protocol/record-per-batch.md) had caused it.
- **Symptom:** In a witness outage, after large appends to one solo group, paired groups refused every append with `OVERLOADED`.
- **Cause:** Solo leaders logged for 1 s without a confirmation, whatever the size, and the limit on uncommitted entries is per node.
- **Fix:** They also hold calls while their unconfirmed commands take a sixteenth of the memory budget.
- **Test:** The script of this name.
