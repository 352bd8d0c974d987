# A Java stream hung while the program held its monitor

- **Found by:** A model tester of the fixes to the clients. No release had the bug.
- **Symptom:** `synchronized (consumer) { consumer.receiveRecords().join(); }` never returned.
- **Cause:** The delivery of a reply took that monitor.
- **Fix:** The stream has a private lock.
- **Cost:** None.
- **Test:** `replyArrivesWhileProgramHoldsMonitorOfSubscription`, and the script of this name.
