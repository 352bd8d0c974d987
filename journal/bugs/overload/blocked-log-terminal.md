# An unread terminal as standard error stopped a node

- **Found by:** a model tester of pass 1.
- **Symptom:** All groups failed, and the node ignored SIGTERM.
- **Cause:** `poll` reports a terminal as writable with less space than a line needs.
- **Fix:** Lines for a terminal always go through the queue.
- **Test:** The reproduction of this name.
