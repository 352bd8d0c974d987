# A failed DNS lookup blocked every reconnection

- **Found by:** a model tester of pass 2.
- **Symptom:** With host names and no free thread, 4 of 4 groups did not fail over.
- **Cause:** Only a silent lookup fell back to the previous addresses.
- **Fix:** Any failed lookup does.
- **Test:** `failed_lookup_keeps_the_previous_addresses`.
