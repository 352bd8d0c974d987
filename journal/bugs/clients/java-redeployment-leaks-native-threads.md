# Each class loader of the Java client left native threads

- **Found by:** A model tester that tried the public bug reports of other systems.
- **Symptom:** 20 deployments left 40 threads and 128 descriptors.
- **Cause:** The runtime was a static that never shut down.
- **Fix:** The connections own it, so it ends with the last one. The script now counts 0 threads and 48 descriptors.
- **Cost:** A `connect` without another open client starts two threads. Each class loader still leaves its mapped library and the two descriptors of Tokio's signal pipe. The library is linked
  with `nodelete`, because threads of the VM run its allocator's destructor when they end.
- **Test:** `nativeThreadsEndWithLastClientAndStartWithNextOne`.
