# A stalled group made a client shed payments to paired groups

- **Found by:** a model tester of pass 3.
- **Symptom:** In a witness outage, 7 to 23% of 5,000 payments/s to a paired group failed.
- **Cause:** Any `OVERLOADED` halved the node's window, which the stalled group's calls kept full.
- **Fix:** A refusal with a group's header limits only that group.
- **Test:** The script.
