# A forced recovery from an outdated leader hid a lost credit

- **Found by:** Simulator seed 810276 with transfers.
- **Symptom:** A group lost entries with two copies. Its log then had a credit without its predecessor, so the channel's positions did not show that loss.
- **Cause:** A paused leader resumed after a failover, and logged a delivery that named no predecessor. The forced recovery kept its log, and committed that entry.
- **Fix:** A delivery needs a proof of leadership that is at most half of `shard.fence_timeout` older than its arrival. A busy group has one from its last commit.
- **Not fixed:** A leader that is replaced within that time. A read round for every delivery would exclude that, for one more round trip per credit. So would a recovery
  that stops each channel with a position in the uncommitted entries of a log that ends before the register's term.
- **Test:** `leader_without_a_recent_proof_of_leadership_logs_no_credit`.
