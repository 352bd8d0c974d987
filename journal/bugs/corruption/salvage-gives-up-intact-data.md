# A salvage gave up data that was only unreadable for a while

- **Found by:** Two leads from reading, by a model-run test of 0.3.0 and a model developer of pass 1. Both repeat in storage
  tests.
- **Symptom:** A replica without a reachable peer gave up a file that was missing for five minutes or unreadable for ten, and
  deleted it when it was back. A replica also salvaged within seconds if its source had an I/O error. That was undone later, but
  could make the keys of the range unknown.
- **Cause:** The salvage without a source did not tell corrupt blocks from unreadable files, and a sender answered every failed
  read with `ChunkUnavailable`.
- **Fix:** Without a source, a salvage gives up only blocks with a wrong checksum, unless the disk is full and needs the
  compaction. From format version 4 a sender answers an I/O error with `ChunkUnreadable`, which postpones the salvage in the first
  five minutes of a repair. Not answering was rejected: such requests would occupy all four request slots of the peer.
- **Tests:** `replica_without_a_source_gives_up_a_missing_or_unreadable_file_only_on_a_full_disk` and
  `read_errors_of_the_source_postpone_the_salvage_for_five_minutes`.
- **Cost:** Such a lone replica is not compacted until its disk is full. Beside a bad sector of the source, a corrupt block can
  fail reads for five minutes.
