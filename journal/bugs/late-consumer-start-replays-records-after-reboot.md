# A late consumer starts early if its group reboots (open)

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** With correct clocks and `last_records = 0`, a consumer that started during a downtime of 8 s got 85 old records. If those were trimmed, it ended with `OFFSET_OUT_OF_RANGE`.
- **Cause:** The downtime counts as a possible step of the clocks.
- **Failed attempt:** If a trim had passed the early start, the consumer searched again with the downtime counted. A second reader showed that it then skips trimmed records after a real step, so that was undone.
  The error now names the reboot. Only that message uses the `downtime_ms` of a period.
- **Still open:** The early start, and that error. [No consumer can avoid both it and a skip](../clients/late-start.md#no-exact-start-after-a-reboot).
- **Also open:** In an idle group, the reboot of only the next leader has the same effect, since the fix of the skip. Its peer has measured that time, but does not tell it. Not tried: that needs a new field
  in the link report, or a mark in each idle group at each pairing. `late_consumer_start_replays_records_after_reboot_of_one_replica` is expected to fail.
- **Tests:** `late_status_counts_no_downtime_even_if_the_records_before_it_are_trimmed`. The script of this name is expected to fail, also with `--trim`.
