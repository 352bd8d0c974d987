# Through a relay, CAS processes that were cut from each other answered probes for 1 s

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** A solo leader acknowledged about 600 writes after the cut, and none without a relay.
- **Cause:** A process answered a relay without a ping to another process, if it had had a leader within 1 s.
- **Fix:** It answers a relay like any other probe. The message is unchanged, so this also covers relays of 0.3.0.
- **Tests:** `partial_failures::relay_answers_no_probe_once_the_processes_are_cut_from_each_other`, and the reproduction
  `relay_answers_without_majority`.
- **Since 0.7.0:** [A relay asks the processes in parallel](../../witness/parallel-relay-reads.md), which removes the cost below under load.
- **Cost:** Through a relay, a write on one copy waits for one more round trip between two CAS processes, and up to 0.5 ms for the
  pacing of their pings. That was not measured.
