# A rebooted solo leader stamps records 3 days early with a correct clock, or 1 hour late after its clock is corrected

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A solo leader that reboots stamps records early by its downtime although its clock is right, or late after a
  correction.
- **Cause:** In 0.3.0: twinlog-shard/src/time/node_clock.rs:22,82-84,245-251 follows the own clock only up to 2 hours past the
  log, and otherwise continues from the log.
- **Fix:** Open. No fix was tried in pass 1.
- **Test:** The reproduction of this name, which is expected to fail.
