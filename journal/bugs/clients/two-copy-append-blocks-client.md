# One append that waited for its second copy stopped its client's calls to the group

- **Found by:** A model tester of pass 1.
- **Symptom:** The follower failed during an append with `min_copies = 2`. After 8,192 more appends, every call of that client to
  the group timed out until the first one ended.
- **Cause:** The held call kept `confirmed_sequence` from advancing, and a producer's unconfirmed results are limited.
- **Fix:** A later sequence with a logged result proves that the held call is logged, so their order is fixed. At the limit, the
  client moves the calls that cannot have been applied to a new producer. The held call keeps its producer ID and generation for
  its retries.
- **Tests:** `append_that_waits_for_its_second_copy_does_not_block_later_ones`, and the script `two_copy_append_blocks_client`.
- **Cost:** The group keeps the former producer's results until it expires.
