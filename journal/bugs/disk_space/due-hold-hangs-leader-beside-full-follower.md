# A due hold hung a leader beside a full follower

- **Found by:** The simulator, whose `--transfers --seed 5009826` never ended. It was not shown on real processes.
- **Symptom:** The leader's shard looped within one iteration, so the node served none of its groups.
- **Cause:** The expiry asked for a fence of the full follower, and that request repeats the group's pass. The reconciliation did not start the fence, so the expiry asked again. A waiting delivery asks in the same way.
- **Fix:** Only the first request of an iteration repeats the pass. A further one waits for the next pass or tick.
- **Cost:** None: a fence that can start still does so at the first request.
- **Test:** `due_hold_does_not_hang_a_leader_that_cannot_fence_its_full_follower` runs that seed, which hangs without the fix. Another change of the shard can move the seed.
