# A small follower and a two-copy consumer waited for each other

- **Found by:** A model tester that reproduced the known bugs.
- **Symptom:** The group stayed on one copy, and the consumer got nothing, although the follower's disk was empty.
- **Cause:** The whole snapshot did not fit, so `two_copy_offset` stayed, and retention stopped at the holding cursor there.
- **Fix:** After a failed transfer, the leader sends the log in steps of up to 64 MiB while that cursor and retention follow.
  Sending alone would not do, because entries after the start of a solo epoch count as one copy (R7). So the leader fences a new
  epoch, which the model checks in `renewed-fence`, `tail-renewed-fence` and its walks. The first version waited 30 s for a cursor
  that had reached the end of the log, which 2 of 1,500 simulated seeds showed.
- **Cost:** One more fence. A stopped consumer leaves one step on the follower. The follower can be full for seconds between two
  steps, and each quarter of the backlog costs a download that may fail.
- **Tests:** `follower_catches_up_in_steps_beside_a_holding_cursor_that_needs_two_copies`,
  `stopped_consumer_costs_the_follower_one_step_and_its_cursor_is_named_on_a_full_disk`, and the reproduction
  `two_copy_cursor_blocks_catch_up`.
