# Calls that waited for a fence blocked a node's paired groups

- **Found by:** two model testers of pass 3.
- **Symptom:** With the witness down and then a node, 64 MiB of waiting calls made paired groups refuse every call. For the same
  client, 28 MiB sufficed (`held_calls_block_own_client`).
- **Cause:** The fix of `held_solo_calls_block_paired_groups` limited one of five queues, and to more than the buffer of a stream.
- **Fix:** One rule replaces it. While three quarters of `max_pending_call_bytes` are in use, or one with a silent store, a group
  with a call that has waited for 1 s admits none, and refuses its newest unlogged ones.
- **Test:** The scripts of the three names, and `many_stalled_groups_block_paired_groups`, which a tester of the fix wrote: a group's
  last call was never refused, whatever its size.
