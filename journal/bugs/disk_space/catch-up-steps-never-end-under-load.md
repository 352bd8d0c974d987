# A follower with space stayed one step behind for as long as the load lasted

- **Found by:** The simulator, with `--backup --seed 4001546`. No release had the bug.
- **Symptom:** After one failed snapshot beside a backup and a short retention, the leader fenced its peer every second, and the group never paired. No disk was full.
- **Cause:** [Steps](two-copy-cursor-blocks-catch-up.md) ended only once the backlog had shrunk by a quarter. A step is a quarter of the first backlog, so a load of that much for each commit of the cursor kept them going.
- **Fix:** They also end when the cursor has followed the whole first backlog. If the next snapshot fails too, the steps start again from the new backlog.
- **Cost:** One more offer of a snapshot for each series of steps.
- **Test:** `steps_that_are_smaller_than_the_load_end_once_the_follower_has_space`.
