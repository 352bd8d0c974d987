# A replica whose committed entries contradict the group's log is deleted after a move

- **Found by:** a model tester of pass 3.
- **Symptom:** After one of the documented windows and a move, the only copy of three payments was deleted without a report.
- **Cause:** The approval compared only generations and last epochs.
- **Fix:** From format version 4, the query names the last committed entry. If the leader's log contradicts it, the replica is archived, with an
  error in the node's log. A leader that has trimmed that epoch cannot tell, and approves the deletion.
- **Test:** The reproduction of this name.
