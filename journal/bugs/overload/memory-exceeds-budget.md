# A node held almost three times its memory budget

- **Found by:** a model-run test of 0.4.0.
- **Symptom:** 340 MiB were resident with a budget of 128 MiB.
- **Cause:** Storage's shares took the whole budget, calls came on top, and the allocator held large pages for each thread.
- **Fix:** See `../memory-budget.md`.
- **Test:** `storage_gets_what_the_process_and_its_calls_leave`, and the script of this name.
