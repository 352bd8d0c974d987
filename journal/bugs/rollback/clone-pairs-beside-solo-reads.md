# While the store refused writes, a replaced solo leader served stale reads

- **Found by:** a model tester of pass 2.
- **Symptom:** A copy of the survivor's disk paired with the peer and acknowledged, and the original still answered reads.
- **Cause:** After three failed writes the copy went on without its record, so the original still found its own.
- **Fix:** A node with a log that ends in a solo epoch neither calls a register nor opens a link before it has written its record. If it restarts while
  the store refuses writes, it serves nothing until that ends.
- **Test:** The script of this name.
