# A node exited when it could not start an optional thread

- **Found by:** a model-run test of 0.3.0.
- **Symptom:** At a limit of threads, concurrent gets ended both nodes.
- **Cause:** Any failure to start a storage thread was fatal.
- **Fix:** Each pool starts one thread with the node. A job waits for a running thread if no further one can start.
- **Test:** The reproduction of this name.
