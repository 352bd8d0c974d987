# An isolated solo leader serves stale reads without a bound after its node runs elsewhere

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** An isolated solo leader serves stale reads without a bound, after its node has been restarted on another machine.
- **Cause:** In 0.3.0: twinlog-consensus/src/replica/reads.rs:59, `CommitMode::Solo => true`. The fence excludes the peer, but not
  a second process of the same replica. attested_node_keeps_acknowledging shares that line.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
