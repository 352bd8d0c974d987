# The example's subscription never left a silent node

- **Found by:** a model tester of pass 3.
- **Symptom:** `receive_records` failed after 10 s, although the other node served the group.
- **Cause:** One attempt had the whole timeout.
- **Fix:** It cancels a subscription after 3 s without a reply, and continues at the next node.
- **Test:** The script.
