# With S3, a full follower takes over only after 16 s (open)

- **Found by:** A model tester of the fixes to the claim. No release has the bug.
- **Symptom:** After the crash of its only peer, or of the other rack, a node with a full disk served no read for 16.6 s. 0.5.0 took 0.1 s.
- **Cause:** It lets the other rack go first for two timeouts of [the claim](../protocol/takeover-claim.md), and on S3 that timeout is now at least 8 s. The minimum stays, since it keeps a plain cut from splitting the leaders.
- **State:** Not tried. The node need not wait for a peer that refuses connections.
- **Test:** The script of this name, which is expected to fail.
