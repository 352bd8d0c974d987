# A graceful restart forgot a corrupt block

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A node found a corrupt block and was restarted within 250 ms. The status then said `paired` and `safe to stop`,
  and replacing the other disk lost the record. This also made `copies_that_are_damaged_in_different_blocks_lose_nothing` fail
  in about 1 of 200 runs.
- **Cause:** Only the next manifest stores damage. It waited for the minimum interval between manifests, and a stop did not wait
  for it.
- **Fix:** The first damaged segment of a replica starts a manifest at once. A graceful stop waits up to 2 s until all damage
  and repairs are published. A crash during that one write still forgets the finding, as it would with a WAL record. A leader
  also approves no removal until its peer has been healthy for 1 s, because a restart forgets the reports of that peer.
- **Tests:** `new_damage_is_published_without_the_interval_between_manifests`, and the reproduction `restart_forgets_damage`.
  The process tests of damage had races of their own: they now wait for the exit of a stopped node and for its repair counter,
  accept short pages, and use failure timeouts of 10 s and more.
- **Cost:** One more manifest for each replica that becomes damaged. A stop can take 2 s longer, and a removal 1 s.
- **No fix for the last window:** Take two executions with the same corrupt block. In one the node crashes just before it reads
  the block, and in the other just after, before any write or message is complete. All disks and processes then have the same
  state, so no process can tell that the block was found. The window is one manifest write, in which no manifest delay applies.
  The next read or scrub finds the block again.
  This holds only until the first write or message can complete, and for today's reads. A durable note of the segments that are about to be read would let a restart check those,
  at one flush for each cold read. That was not built, so the bug is unfixed. It would not prevent the same harm from a block that nobody has read.
  `crash_during_the_manifest_write_keeps_new_damage` is expected to fail.
