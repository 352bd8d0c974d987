# A forced recovery retired a replica that was still restoring its entries

- **Found by:** a model that read the code for the lead "one of 44 runs with WAL damage lost records of which its driver saw a further copy". That run left no log,
  so [an interrupted resynchronization](interrupted-refill-blocks-restoration.md) or a corrupt `LogEnd` can explain it as well.
- **Symptom:** With a gap of 13 MB and a round trip of 300 ms, `recover --all-unavailable` of 0.4.0 kept 100 of 120 records. A few seconds later it would have kept all.
- **Cause:** The command compared the logs after a fixed second, while one was still growing. The retirement then ended the restoration.
- **Fix:** A replica reports `restoring` for 2 s after each restored chunk and each new link. The command waits for that, and then checks its plan as before.
  Reporting it as `verifying` came first. That covers only the kept replica, whereas the loss is in retiring the other.
- **Test:** The reproduction of this name.
- **A slow source:** One that took over 2 s for a chunk was still retired. From format version 6 a source answers every request, and a replica reports `restoring` while a connected one has not
  (`restoration_is_pending_until_each_source_has_answered`). A source whose read hangs delays the recovery until it is stopped. At version 5, the later entries are still only archived.
