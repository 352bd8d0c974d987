# After a pause within a reply, a consumer stayed on a silent leader for 30 s

- **Found by:** A model tester of [the fix for slow links](slow-link-starves-consumer.md). No release had the bug.
- **Symptom:** Delivery stalled for 30.6 s instead of 0.5 s, after the consumer's process had been paused for 8 s.
- **Cause:** That pause counted as a gap of a slow link, and extended every timeout for silence.
- **Fix:** Only the shorter of two consecutive gaps of a connection counts.
- **Cost:** A slow link is recognized one gap later. At 320 kbit/s, one run of a consumer got 5.6 MB of records with 9.7 MB of traffic, against 6.4 with 8.3 before.
- **Test:** `single_pause_within_a_reply_extends_no_timeout`. A gap counts fully if it is at most three times the longest recent one, so `gaps_within_a_reply_extend_the_timeouts_of_a_consumer_for_a_while` has its first gaps again.
