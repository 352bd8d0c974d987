# A thousand requests for the metadata stalled payments

- **Found by:** A model tester of 0.6.0.
- **Symptom:** 1,000 connections called `GetMetadata` together on a cluster of 4,000 groups. Payments stalled for 233 to 280 ms, against 54 ms for as many `GetLeader` calls.
- **Cause:** Each call measured and encoded the same 60 KB, and all ran before the next task of the thread.
- **Fix:** Each version is encoded once for each of its two views. After 256 KB of replies, the next one waits until every other runnable task has run.
  The rounds of unary calls were not used: they are in FIFO order, so a unary payment would still wait behind all 1,000.
- **Test:** The script of this name.
  At a load average above 120, the longest payment took 357 to 478 ms with 0.6.0, and 109 to 177 ms with a debug build of the fix.
  Its control took 142 and 227 ms there, so neither met the limit of 100 ms. It has not run on idle cores.
