# A late consumer skipped records after a reboot of both replicas with later clocks

- **Found by:** A model tester of the fixes to the clients, in 4 of 97 random rounds. In three, only the racks' clocks disagreed. One more round had a restart of both nodes and a step of one rack.
- **Symptom:** A consumer with `last_records` missed up to 514 records that were appended after its start.
- **Cause:** It subtracts its delay from the new leader's time. After a reboot of both replicas, the time marks cannot tell a later clock from the downtime.
- **Also:** The status had only the steps of applied and confirmed marks. A tester of an earlier fix showed that with `late_consumer_start_skips_records_before_step_is_logged`. It also explains the racks that disagreed, and `late_consumer_start_skips_records_after_failover_to_later_clock`.
- **Fix:** The consumer counts [only measured time](../../clients/late-start.md).
- **Cost:** After a reboot of both replicas, it can [start early](late-consumer-start-replays-records-after-reboot.md).
- **Tests:** `late_start_is_found_across_a_step_during_a_reboot_of_both_replicas`, and those scripts.
