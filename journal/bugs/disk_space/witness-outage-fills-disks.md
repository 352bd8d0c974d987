# A long witness outage filled disks that retention would have freed

- **Found by:** A model tester of 0.4.0, in the fix of `paused-pair-trims-by-old-limit.md`.
- **Symptom:** With a size limit of 8 MB and 220 MiB disks, appends failed after 170 MB. 0.3.0 kept trimming.
- **Cause:** Every deletion waited for a poll of the witness.
- **Fix:** 0.5.0 trimmed by the cached limits when a disk was about to fill, which [lost records](../retention/filling-disk-trims-by-old-limit.md) and was undone.
  The appends now fail with `DISK_FULL` until the witness returns.
- **Two executions:** In one the witness is down. In the other a pair reaches only its clients, and the operator raises the limit. The pair
  receives the same input in both, so it cannot trim in the first without a loss in the second.
- **Rejected:** Letting the peer confirm the limits helps only if it reaches the witness.
