# Subscriptions that caught up over a slow link delivered nothing

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** 0 records from 60 MB, and the client's appends timed out.
- **Cause:** Replies waited in the stream for longer than their timeout, were discarded, and were requested again.
- **Fix:** A subscription's read has a timeout of at least 60 s, which doubles. Probes still find another leader. Subscriptions
  have connections of their own, so no append waits behind their pages.
- **Test:** The script, which now also appends.
- **Cost:** One more connection per node for a client that subscribes.
