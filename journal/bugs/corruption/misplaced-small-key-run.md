# A misdirected write between two small key runs passes every check

- **Found by:** a model tester of pass 1.
- **Symptom:** 40 balances were wrong, and a wrong `add` committed, also with 0.3.0.
- **Cause:** No checksum covers the file or the position, and one page holds a whole run.
- **Fix:** At format version 4, each checksum of a run covers its position and a seed, which only the manifest holds. The seed
  is a counter from a random start and not the file ID, because a restart can use an ID again, and the peer uses the same ones.
- **Elsewhere (read, not changed):** The manifest holds the checksum of a segment's sparse index, which holds those of the blocks,
  and the hash of its base. WAL frames name their file and sequences. So those are already bound to their position.
- **Tests:** `run_that_another_one_has_overwritten_is_detected_at_format_version_4`, and the reproduction of this name.
- **Cost:** Format version 4, and 9 bytes of manifest for each run. `finalize-upgrade` rewrites every key run once, at the rate of
  compaction. Until a run is rewritten, it is not protected.
