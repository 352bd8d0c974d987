# A leader with slow reads kept its groups

- **Found by:** a model tester of failover.
- **Symptom:** With 8 s per file operation, 12 of 12 payments failed although the peer was healthy.
- **Cause:** Only an operation of 10 s counted as a failure.
- **Fix:** A node on which a call fails during an operation of over 1 s transfers its leaderships, and reports slow lookups so that they do not return for 60 s. A lower limit for the failure would fence a node that replicates well.
- **Cost:** The first such call fails. A disk that is slow only when it is read fails one call again each minute.
- **Tests:** `leader_whose_reads_fail_calls_hands_over`, and the reproduction.
