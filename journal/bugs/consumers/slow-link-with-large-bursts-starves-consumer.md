# A consumer discarded most replies behind a slow link with large bursts

- **Found by:** A model tester of the fixes to the clients.
- **Symptom:** At 1 Mbit/s in turns of 64 KiB, up to 1.2 MB of 6.4 MB arrived in 80 s, while the link carried 10 MB.
- **Cause:** A trace showed that 2 of about 110 long gaps counted as gaps within a reply. Each silence made the client send a call, which cleared that state. Those two counted as pauses, because short gaps preceded them.
- **Failed attempt:** Comparing a gap with the longest recent one, instead of the previous one, changed nothing by itself.
- **Fix:** That, and a gap after a fragment of a reply counts whatever calls were sent.
- **Cost:** Two long pauses within replies of one node extend a consumer's timeouts, if the second begins within 16 times the duration of the first.
- **Tests:** `gap_in_which_a_call_is_sent_counts_only_after_a_fragment_of_a_reply`, `gaps_within_a_reply_extend_the_timeouts_of_a_consumer_for_a_while`, and the script of this name.
