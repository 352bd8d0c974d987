# One corrupt WAL record without an entry lost all later entries

- **Found by:** a model tester, on 0.4.0.
- **Symptom:** After a flipped bit in a `LogEnd` record of a solo replica, `recover` kept 100 of 300 records.
- **Cause:** Only that record told which entry the first one of a term follows. A test that corrupts each part of a WAL that
  holds no entry found three more such links: the record of a snapshot, the header of a record, and that of a frame.
- **Fix:**

  | Corrupt | Now | From format |
  |---|---|---|
  | `LogEnd` alone | The write before the first append of an epoch is always its `LogEnd`. If no other is lost, the log did not change. | 4 |
  | `LogEnd` and its neighbours | The append names its predecessor itself. | 5 |
  | The record of a snapshot | It is written twice. 0.4.0 skips the second copy too. | 4 |
  | A header | Recovery searches for the records that end the frame, and numbers them from its end. | 5 |

- **Why the search needs a format:** A value can imitate a record, and a recycled file has old ones. The checksum of a header is now
  bound to the directory's secret, the frame and the position. That costs one XXH3 of 16 bytes for each record, on the WAL thread.
- **Option not taken:** The CRC could correct one flipped bit, also in an entry. That would pass the scripts, but disks lose sectors.
- **Tests:** `wal_links.rs` of `twinlog-storage`, in which a test fails without each row of the table, and the reproduction of this name.
- **What remains:** A corrupt entry ([unique-wal-damage-archives-later-records](unique-wal-damage-archives-later-records.md)).
  A last frame with a corrupt header is [dropped as a whole](corrupt-last-frame-is-dropped.md).
  At version 5 `LogEnd` is redundant, and can go with the writing of version 4.
