# A repair never replaced a bulk connection that a firewall had dropped

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** A corrupt block stayed unrepaired for 941 s.
- **Cause:** Only a failed snapshot transfer replaced a silent bulk connection.
- **Fix:** Any bulk connection that answers no frame for 30 s is replaced, which subsumes that rule. One whose last frame needed
  no answer is replaced once too.
- **Test:** The reproduction of this name.
