# A late consumer starts early if its group reboots (open)

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** With correct clocks and `last_records = 0`, a consumer that started during a downtime of 8 s got 85 old records. If those were trimmed, it ended with `OFFSET_OUT_OF_RANGE`.
- **Cause:** The downtime counts as a possible step of the clocks.
- **Failed attempt:** If a trim had passed the early start, the consumer searched again with the downtime counted. A second reader showed that it then skips trimmed records after a real step, so that was undone.
  The error now names the reboot. Only that message uses the `downtime_ms` of a period.
- **Still open:** The early start, and that error. [No consumer can avoid both it and a skip](../../clients/late-start.md#no-exact-start-after-a-reboot).
- **Fixed in 0.7.0:** In an idle group, the reboot of only the next leader had the same effect. [Its peer now reports the time that it has measured](../../ledger/measured-downtime.md).
- **Tests:** `late_status_counts_no_downtime_even_if_the_records_before_it_are_trimmed`. The script of this name is expected to fail, also with `--trim`.
