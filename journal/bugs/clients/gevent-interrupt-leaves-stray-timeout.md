# Under gevent, an interrupt left a timer that raised later

- **Found by:** A model tester of [the fix for interrupts](gevent-client-hangs-after-interrupt.md).
- **Symptom:** Up to 0.5 s after an interrupt, the greenlet gets a `TimeoutError` or a `gevent.Timeout`. No gap and no hang was seen.
- **Cause:** The bounded waits use timers of gevent that throw. An exception just after the start of one, or before its close, leaves it running.
- **Fix:** The client creates the timer itself, before it starts, and cancels it a second time after any exception. A timer that only wakes the greenlet cannot end the reader's `recv`.
- **Cost:** One object per wait. By reading, eventlet keeps a few instructions inside its own scheduler, between the start of a timer and its return, as each of its timeouts does.
- **Tests:** `test_exception_at_any_instruction_of_a_greenlet_leaves_no_timer`, and the script of this name.
