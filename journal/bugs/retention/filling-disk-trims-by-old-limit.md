# An isolated pair with a filling disk deleted records by a removed limit

- **Found by:** a model tester, on 0.5.0.
- **Symptom:** 285 of 371 records were deleted, although the stored policy had no limit.
- **Cause:** After 10 s without the witness, a leader whose disk would fill trimmed by its cached limits, to stay available.
- **Fix:** That exception is removed, with the report of low disk space that only it used. An option for it was rejected, since it would lose the same records.
- **Cost:** A witness outage that lasts until a disk is full refuses the appends of its groups ([witness-outage-fills-disks](../disk_space/witness-outage-fills-disks.md)).
- **Tests:** `disk_that_fills_without_the_witness_loses_no_record_and_recovers_with_the_witness`, and the reproduction of this name.
- **Changed tests:** That test replaces one that required the trim. `witness_outage_fills_disks.py` has the same load, and now requires `DISK_FULL`,
  no deletion, and a recovery with the witness. `leader_applies_no_retention_limit_while_its_peer_has_newer_metadata` now gets its trim from a store with the old limit.
  A second reader found that both had stopped checking the appends before the disk is full, which they do again.
