# The Java client hung after one failed start of a thread

- **Found by:** A model tester that compared the code with outside documentation.
- **Symptom:** Futures stayed pending after the limit had ended, although their payments were applied.
- **Cause:** The `OutOfMemoryError` of `execute` ended the completion thread, because its handler called `execute` again. A `ForkJoinPool` also starts no worker after such a failure, and a worker that fails to start another drops its task.
- **Fix:** After any error of `execute`, the completion thread completes the future. It repeats the failing of lost commands until it has the memory. The default executor keeps a set of its queued tasks, runs them after
  such a failure, and replaces its pool. A fixed pool was rejected, because actions that wait for other futures would exhaust it. A failed start of the native threads no longer fails every later `connect`.
- **Cost:** One set entry per result. While no thread can start, a dependent action runs on the completion thread, and must not wait for another call.
- **Test:** `resultArrivesWhileExecutorCannotStartThread` and `defaultExecutorRunsEveryTaskWhicheverThreadFailsToStart`. `subscriptionRepeatsReplyThatWasLostToLackOfMemory` now loses its reply by calling `failPendingCommands`, since a failing executor loses none.
