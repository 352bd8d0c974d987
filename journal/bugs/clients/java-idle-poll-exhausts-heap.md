# Idle polls of the Java client exhausted the heap

- **Found by:** A model tester of clients and consumers.
- **Symptom:** `OutOfMemoryError` after about 37,900 polls with a heap of 32 MiB.
- **Cause:** Each poll added a copy to the dependents of the pending read, where it stayed after its cancellation.
- **Fix:** A read has one dependent action, which completes the current future.
- **Cost:** None.
- **Test:** `pendingReadKeepsNoCancelledFuture`.
