# The plan of `recover --stopped-node` misses undetected damage

- **Found by:** a model tester of pass 3.
- **Symptom:** It said "at risk from offset 298", and offset 10 was lost.
- **Cause:** The command reads the kept replica only before it retires another.
- **Fix:** Open, and not tried.
- **Test:** The script, which is expected to fail.
