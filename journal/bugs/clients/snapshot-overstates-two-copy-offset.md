# `scan --all` reported records on one replica as having two

- **Found by:** a model tester of the clients, on 0.5.0.
- **Symptom:** With a rack down, the `two_copy_offset` of `scan --all --json` covered a record that was acknowledged with `copies = 1`.
- **Cause:** The command printed the end offset, because a seal waits for two copies. But a seal also accepts a tail as the second one.
- **Fix:** `GroupSnapshot` of the Rust client keeps the `two_copy_offset` of the group's last reply. That costs no call.
- **Tests:** `snapshot_does_not_count_a_tail_as_the_second_replica`, and the reproduction of this name.
