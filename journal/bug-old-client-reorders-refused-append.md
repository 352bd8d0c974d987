# A client of 0.3.0 can apply an append after its successor

- **Found by:** a model tester of pass 2.
- **Symptom:** Two pipelined puts got the offsets 5 and 2. It takes `min_copies = 2`, a failover, and the producer's eviction
  during a stall.
- **Cause:** That of `bug-refused-append-overtaken-by-successor.md`, whose fix is in the client only.
- **Fix:** Open, and not tried. The node could give such a refusal an unknown outcome, so that no client moves the call.
- **Test:** The script, which is expected to fail.
