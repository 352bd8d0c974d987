# After a slow fence, the holder of an idle group never learned of the commit

- **Found by:** A model tester of tails and elections.
- **Symptom:** The status showed a complete tail, but a rebooted peer did not take over: "the tail shows no commit of its epoch".
- **Cause:** The leader sent one commit notice 150 ms after its append, also if nothing had committed by then.
- **Fix:** A notice is due whenever the commit index differs from the one in the last append to the holder, as for a follower.
- **Cost:** None. A notice that would repeat the commit index is no longer sent.
- **Test:** `idle_tail_learns_of_its_commit_after_a_slow_fence`.
