# The Java client completed no future after the heap had been full

- **Found by:** a model tester of 0.6.0 (`java_client_hangs_after_heap_exhaustion`).
- **Symptom:** After 2 s of a full heap, 10 of 10 payments were applied, and none of their futures completed.
- **Cause:** The handler of an `OutOfMemoryError` first used the class of an error message. Its initializer failed too, which makes a class unusable for good, and the `NoClassDefFoundError` ended the completion thread.
  Initializing the classes early had fixed only 3 of 6 runs. By the code, two more paths lose a future: the executor's task could throw after its command had left the map of pending ones,
  and `DefaultExecutor` kept a broken pool if the allocation of the next one failed.
- **Fix:** The first `connect` initializes every message class, and runs the path of a lost result once. The thread catches every `Throwable`. The task of a future repeats its step until it has the memory,
  and reports any other error as an unknown outcome. The replacement of a pool is repeated too.
- **Cost:** Some work in the first `connect`. A result allocates one closure less.
- **Tests:** The script, which now also requires that the pending reads complete and the later payments succeed, `resultArrivesAfterLackOfMemory` and `resultWhoseClassIsUnusableHasUnknownOutcome`.
