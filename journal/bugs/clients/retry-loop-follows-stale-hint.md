# The documented retry loop alternated between an isolated node and its dead hint

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** 118 attempts in 30 s reached none of the four nodes that served the group.
- **Cause:** The loop changed its node only after an error without a hint.
- **Fix:** It also changes its node when the hinted address fails, and ignores a node's hint at itself. The examples and the unary
  load do the same.
- **Test:** The reproduction of this name, which runs the loop from `docs/reference/api.md`.
- **Cost:** Programs that have copied the loop should copy it again.
