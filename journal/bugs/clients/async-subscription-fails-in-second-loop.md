# An asyncio subscription failed in a second event loop

- **Found by:** a model tester of pass 3.
- **Symptom:** After a cancelled wait, each step in a later `asyncio.run` raised `RuntimeError`.
- **Cause:** The pending reply was a future of the first loop.
- **Fix:** For that one reply, a later loop polls the first one's completion queue. A future of `concurrent.futures` was tried,
  but a signal can interrupt its Python code and lose the reply.
- **Test:** The script, and `async_subscription_starves_in_short_loops` for waits shorter than the poll interval.
