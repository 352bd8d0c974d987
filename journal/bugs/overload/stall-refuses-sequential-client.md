# Beside a flood, one stall of the event loop refused a client with a single call

- **Found by:** a test run of pass 2.
- **Symptom:** `endless_stream_of_calls_does_not_starve_another_client` failed in 1 of 16 runs on a starved machine.
- **Cause:** A unary call was refused after 100 ms in the queue, although no other unary call waited.
- **Fix:** One unary call at a time may wait for 1 s.
- **Test:** `stall_of_the_event_loop_refuses_all_single_calls_but_the_first`.
