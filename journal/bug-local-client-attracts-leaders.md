# One local call made a node without the client network take the leaders

- **Found by:** A model tester of pass 3, in a fix of that pass.
- **Symptom:** Groups that healthy nodes had led failed for up to 5 minutes.
- **Cause:** A controller took a failed call as proof that clients reach its node.
- **Fix:** Only a poll by another node's controller counts.
- **Test:** The script of this name.
