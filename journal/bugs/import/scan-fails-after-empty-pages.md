# A scan of overwritten keys still timed out on a slow link

- **Found by:** a model tester of pass 2.
- **Symptom:** It failed at 12 Mbit/s.
- **Cause:** Empty pages arrive quickly, and raised the page size.
- **Fix:** The size follows the bytes that a page had.
- **Test:** The script.
