# A flap before a cut left leaders in both racks

- **Found by:** a model tester of failover.
- **Symptom:** The second cut gave 3 to 7 of 24 groups to the other rack.
- **Cause:** A flapping link got no takeover, to spare the witness.
- **Fix:** It gets the claim too. The losers transfer their leaderships between the cuts, which spares the witness instead. [The design](../../protocol/takeover-claim.md) has the options and the cost.
- **Tests:** `one_rack_takes_over_after_a_flap`, and the reproduction.
