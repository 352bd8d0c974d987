# A late consumer skips records after a reboot of both replicas with later clocks (open)

- **Found by:** A model tester of the fixes to the clients, in 4 of 97 random rounds. In three, only the racks' clocks disagreed. One more round had a restart of both nodes and a step of one rack.
- **Symptom:** A consumer with `last_records` missed up to 514 records that were appended after its start.
- **Cause:** It subtracts its delay from the new leader's time. After a reboot of both replicas, the time marks cannot tell a later clock from the downtime.
- **State:** Not tried. The leader could report the lower bound of the elapsed time that each mark logs, so that such a consumer starts early instead.
- **Test:** The script of this name, which is expected to fail. It has a step of both clocks, and does not cover the racks that disagree.
