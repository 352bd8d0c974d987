# A node at its limit of threads aborted after a pause

- **Found by:** a model tester of pass 2.
- **Symptom:** SIGABRT after a pause of 12 s.
- **Cause:** Tokio's last blocking thread exits after 10 idle seconds, and `spawn_blocking` panics if it cannot start another.
- **Fix:** The node's blocking threads never exit.
- **Test:** The script.
