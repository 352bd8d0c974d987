# The reads of Batch streams took seven times their charge

- **Found by:** a model tester of pass 2.
- **Symptom:** One client took 420 to 470 MiB of a node, against a limit of 72.
- **Cause:** Reads and forwarded calls have boxed futures, which were not charged.
- **Fix:** Each is charged 3 KiB more, and waiting reads get five eighths of a budget. The script now measures 59 MiB.
- **Test:** The script.
- **Cost:** A stream holds about 5,000 waiting reads, or 7,000 forwarded calls. Further ones get `OVERLOADED`.
