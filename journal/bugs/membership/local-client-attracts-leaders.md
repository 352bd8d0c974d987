# One local call made a node without the client network take the leaders

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** Groups that healthy nodes had led failed for up to 5 minutes.
- **Cause:** A controller took a failed call as proof that clients reach its node.
- **Fix:** Only a poll by another node's controller counts.
- **Test:** The script of this name.
- **Follow-up:** A tester showed that two isolated nodes of four poll each other (`isolated_pair_attracts_leaders`). So a poll counts
  only in a cluster of two nodes.
