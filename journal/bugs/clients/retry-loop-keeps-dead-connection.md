# The documented retry loop waited for TCP's retransmission after a cut

- **Found by:** a model tester of pass 3.
- **Symptom:** It had no result within 25 s after a cut of 29 s had healed.
- **Cause:** The channel had no keepalive.
- **Fix:** The loop and the Python example end a connection after 8 s of silence, which is the longest time for which an
  overloaded node leaves one unread.
- **Test:** The script.
- **Cost:** With these options, a model tester's reads of 3 MB through a buffering proxy at 4 Mbit/s ended with a ping timeout.
  The loop's own calls time out after 2 s at most.
