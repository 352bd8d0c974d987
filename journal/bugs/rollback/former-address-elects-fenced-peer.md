# The directory at a moved node's former address elected the fenced peer

- **Found by** a model-run test of 0.3.0.
- **Symptom.** The former process voted before it exited, and the peer then served without acknowledged writes.
- **Cause.** It checked its address against its own cached metadata, and its restart marker matched.
- **Fix, test and cost.** Those of [the former data directory](former-data-dir-loses-writes.md). A node also waits for the store's metadata
  before it opens a link, for at most 3 s.
