# Forwarded calls of a stalled group block the calls of paired groups

- **Found by:** a model tester of pass 4.
- **Symptom:** A node restarted in a witness outage. Of 200 payments to a paired group of its peer, 49 succeeded.
- **Cause:** Both replicas of a stalled group refused each call, and the node repeated it every 64 ms until its timeout. Those calls took the CPU and
  the whole memory budget for calls. In 0.3.0 it takes a stalled disk. The restart is a trigger since a restarted node waits for the witness.
- **Fix:** The node measures each group's stall. After two fence timeouts, the back-off is a quarter of it, at most 500 ms, and a call is repeated only while
  the budget would admit a new subscription. Otherwise it fails with `UNAVAILABLE`. A waiting call can so end up to 500 ms after its group has recovered.
  A first attempt measured each call alone. New calls still made a dozen attempts each, and the test failed in 12 of 20 runs on a busy machine.
- **Test:** `forwarding_loop_blocks_paired_groups`. Its first version required 95% of all payments, and failed in 2 of 20 runs of a debug build at a load of 80,
  only by calls shed for CPU. It now excuses those, and bounds the attempts instead: 564,000 without the fix, and 130,000 with it.
