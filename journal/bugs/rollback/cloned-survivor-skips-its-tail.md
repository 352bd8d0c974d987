# A cloned survivor led without the writes of its tail

**Symptom.** A survivor was copied with its restart marker just after a node record. The clone led without the payments since the copy, and reused their offsets.

**Cause.** A verified survivor skipped the seal (T4) if its holder had failed. A holder keeps its link to the original, so to a clone it always had.

**Fix.** No candidate skips the seal, and a marker does not count beside a released tail. The price is that a survivor that restarts while its holder is down waits for it,
as a rebooted one did. If the holder is lost, `cluster recover` keeps the survivor. At first that command took such a pair for one that is electing, which the simulator found.

**The same kind.** A leader that is reverted with its memory has lost its connections, and replaced its healthy holder as soon as the witness answered. It now waits for the new
connection, on which the checksum shows the revert. If the holder is unreachable too, that leader cannot tell the revert from a failed holder, so the window stays, as in a pair.

**Outages beside it.** The original of a clone that had written the record stayed old, and now repairs itself from the tail. A rejected clone reconnected 80 times per second, and now backs off.

**Tests.** `clone_with_a_restart_marker_is_not_elected_without_the_holder`, `leader_that_loses_its_connections_continues_its_tail`, `rejected_second_process_backs_off`,
and `cloned_survivor_skips_its_tail.py`.
