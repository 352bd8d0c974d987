# A store that is restored from a backup without the fence elects the fenced replica

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A store that is restored from a backup without a fence elects the fenced replica, and two writes get one offset.
- **Cause:** In 0.3.0: the restored register admits node 1 (twinlog-consensus/src/replica/election.rs:280-285), and its own record
  matches the backup (node_record/verdict.rs:135).
- **Fix:** Open. None is possible without giving up failovers.
- **Test:** The reproduction of this name, which is expected to fail.

## No process can tell

| | Execution A | Execution B |
|---|---|---|
| 1 | Both nodes crash, and the store stops. | Node 1 crashes, and the store is backed up. |
| 2 | | Node 0 fences, acknowledges and crashes. The store stops. |
| 3 | The store and node 1 start. | The store starts on the backup, and node 1 starts. |

Node 1 has the same disk, marker and store in both, and node 0 is silent. In A it holds every write and must take over. The same pair of
executions exists if node 1 is paused or isolated instead. Refusing the witness's vote after each such gap would also stop every failover
that follows a witness outage, so that was not built.

The window needs a backup from between the last record of node 1 and the fence, and no other running node. A running survivor now
[writes its record for each batch](../protocol/record-per-batch.md), so it acknowledges nothing on the restored store and revokes it at its next write.
Since pass 3 an idle survivor reads its record four times per period instead of once, which costs those reads
(`idle_survivor_detects_a_restored_store_within_half_a_period`).
