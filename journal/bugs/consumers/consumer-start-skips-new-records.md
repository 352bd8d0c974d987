# A consumer with `last_records` skipped new records

- **Found by:** A model tester of clients and connectors.
- **Symptom:** `tail --all` printed 10 of the 1,000 records that a group got after an outage at its start.
- **Cause:** The start was computed from the group's latest status, however late, and no call began before the first poll.
- **Fix:** The calls begin in `consume`, and the first end is kept. If a status takes over 250 ms, a `Read` by the leader's time finds the end that the group
  had 250 ms after the start. Without that tolerance, the uncertainty of a round trip would add older records to a prompt start.
- **Cost:** One more `Read` for a late group, and a field in `ListCursorsReply`. A leader of 0.5.0 lacks it, so its first status still decides.
- **Test:** `late_status_does_not_skip_the_records_since_the_start`.
