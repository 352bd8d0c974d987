# A solo leader without a usable store stayed ready, and held reads

- **Found by:** Model testers of pass 2, by reading. [The record for each batch](../../protocol/record-per-batch.md) has caused it.
- **Symptom:** `/readyz` stayed 200 on a node that served nothing, if it reached only a relay or its store was lost. An isolated solo leader held
  reads until their timeout, where the documents promise `UNAVAILABLE` at once.
- **Cause:** Readiness rested on probes, which a relay or an empty store answers. And a solo leader always counted as able to serve.
- **Fix:** A node without peers is not ready if its store is lost, or its calls on the record have failed for 5 s. A solo leader whose store is silent
  refuses the calls that it has not logged. Logged ones keep waiting, because no other replica can commit them.
- **Tests:** `relays::solo_leader_is_not_ready_with_only_a_relay_or_a_lost_store` and `relays::isolated_solo_leader_refuses_a_read_at_once`, in the simulator.
