# One unreadable WAL sector made a whole data directory unusable

- **Found by:** a model tester of pass 3.
- **Symptom:** A solo leader exited at each start, so no forced recovery could keep it, and `dump` printed nothing. All its one-copy
  records were lost, although the peer had those of the sector.
- **Cause:** The start fails for such a page, because a transient error must not make a survivor old. Nothing could declare the error
  persistent, and `dump` used the same rule although it changes nothing.
- **Fix:** With `--old-disk`, which makes every replica old anyway, the page counts as corrupt, and the error says so. `dump` always
  treats it so, and prints the intact entries behind any WAL damage with `--archived`.
- **Tests:** `unreadable_wal_page_is_skipped_by_the_offline_reader_and_on_an_old_disk`, and the reproduction of this name. Its
  operator now follows the advice of the error.
- **Variant:** Without a checkpoint, as on a full disk, the next start failed again (a model tester's `bad_wal_sector_fails_every_start`).
  Damage after which an earlier start has made the replicas old now fails no start.
