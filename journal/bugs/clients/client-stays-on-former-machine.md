# A client kept its connection to a moved node's former machine

- **Found by:** a model tester of pass 2.
- **Symptom:** 3 of 3 appends to a paired group failed.
- **Cause:** A connection that answered was never compared with newer metadata.
- **Fix:** It is closed when its node gets another address.
- **Test:** The script.
