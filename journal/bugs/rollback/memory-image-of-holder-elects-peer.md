# A holder that is reverted with its memory elects the peer without later writes (open)

- **Found by:** a model, as the remainder of [the copied restart marker](reverted-follower-wins-alone.md).
- **Symptom:** The survivor fails, and its holder resumes from an image that no record has followed. `cluster recover` lets the peer take over in the same generation, without the writes since the image.
- **Cause:** Those writes changed only the survivor and the holder, so [no remaining machine shows them](../../protocol/wal-position-keepers.md#what-remains).
- **Not built:** A write of the holder's record before each acknowledgement would close it. That is the write per batch which tails replace: with it, 0.4.0 had a p99 of 19 ms on one copy, against a target of 10.
  A new generation for each takeover would only announce the loss. So this bug is unfixed, and not impossible to fix.
- **Test:** `memory_image_of_holder_elects_peer`, which is expected to fail.
