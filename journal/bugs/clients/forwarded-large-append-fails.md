# A node closed its working forwarding link during a large append

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** Over 30 Mbit/s, every forwarded append of 2 MB failed after 0.46 s.
- **Cause:** Only a pong or a complete reply counted as an answer.
- **Fix:** That of [large-append-never-completes.md](large-append-never-completes.md). A part of a reply counts too. With
  the default `fence_timeout`, a link needs about 0.7 Mbit/s.
- **Tests:** The script `forwarded_large_append_fails`.
