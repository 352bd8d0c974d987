# `--safe-to-stop` approves a follower that has rejoined in a witness outage

- **Found by:** a model tester of pass 4.
- **Symptom:** The command exited with 0. After the follower's stop, none of 4 groups took appends.
- **Cause:** A group that was catching up counted as dependent on its leader only, even if that could not commit alone.
- **Fix:** Such a group depends on every replica that reports, during a move too.
- **Test:** `rejoined_follower_safe_to_stop`.
