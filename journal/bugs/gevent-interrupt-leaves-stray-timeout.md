# Under gevent, an interrupt can leave a timer that raises later (open)

- **Found by:** A model tester of [the fix for interrupts](gevent-client-hangs-after-interrupt.md).
- **Symptom:** Up to 0.5 s after an interrupt, the greenlet gets a `TimeoutError` or a `gevent.Timeout`. No gap and no hang was seen.
- **Cause:** The bounded waits use timers of gevent that throw. An exception just after the start of one, or before its close, leaves it running.
- **State:** Not tried. A timer that only wakes the greenlet would be harmless.
- **Test:** The script of this name, which is expected to fail.
