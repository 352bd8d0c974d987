# No node revokes a restored backup from before a rebuild

- **Found by:** a model tester of pass 3.
- **Symptom:** A node that was fenced and down since the backup became a second solo leader, long after the restore.
- **Cause:** The running nodes only missed their own identity, and left the former one valid.
- **Fix:** A node deletes an identity with older metadata under which it has a record, if no node writes a record there for two periods. Without
  that wait, a restored site with a wrong endpoint would revoke the store of its original. A fenced node that starts sooner is in the
  [window of any restored store](../rollback/restored-store-elects-fenced-replica.md).
- **Test:** The reproduction of this name.
