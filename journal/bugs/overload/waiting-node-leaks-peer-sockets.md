# A node that waited for the witness leaked a socket per connection attempt

- **Found by:** A model tester that restarted nodes during an outage of the witness.
- **Symptom:** The node gained 2.4 descriptors per second in a cluster of 8. Under a low limit it could fail to rejoin.
- **Cause:** A listener accepts from its creation, and kept each connection until its owner took it. The peers time out and dial again.
- **Fix:** Every listener closes a connection that its owner has not taken within 5 s, the timeout of the peers' handshake. A timeout on the channel alone would have left its 64 entries open, and closing at once would make the peers dial many times as often.
- **Cost:** None.
- **Test:** `connection_that_the_owner_does_not_take_is_closed`
