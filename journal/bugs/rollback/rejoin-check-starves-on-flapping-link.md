# In a witness outage, a flapping link never completes the check before a rejoin

- **Found by:** a model tester of pass 3, who attacked [that check](overtaken-survivor-pairs-with-peer.md).
- **Symptom:** A link that was up for 3.5 s and down for 1.5 s gave no write.
- **Cause:** Each new link restarted the check of 4 s.
- **Fix:** An unanswered check continues on the next link, which leaves the follower at least 400 ms for another read.
- **Test:** The reproduction of this name.
