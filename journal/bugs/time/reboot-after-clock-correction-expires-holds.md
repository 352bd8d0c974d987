# A reboot expired holds long after a clock correction

- **Found by:** A model tester of the ledger.
- **Symptom:** A hold of 7 days expired at the reboot of a solo leader whose timestamps were still 30 days ahead.
- **Cause:** The hold time fell back to the future timestamp once a time mark had raised that by 1 ms.
- **Fix:** Marks have the group time beside their timestamp. Before format version 6, the start of the last timer counts for as long as it precedes its own timestamp. See [group-time.md](../../ledger/group-time.md).
- **Cost:** The downtime extends the open holds.
- **Tests:** `reboot_of_a_solo_leader_whose_timestamps_are_in_the_future_expires_no_hold`.
