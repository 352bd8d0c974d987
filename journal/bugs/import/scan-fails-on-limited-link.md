# `twinlog scan` always failed at 20 Mbit/s

- **Found by:** a model tester of pass 2.
- **Symptom:** Its calls timed out although bytes arrived.
- **Cause:** It requested 8 pages of 3 MiB at once, each with a fixed timeout.
- **Fix:** `scan`, `read` and `export` start with 128 KiB, and adapt each page to the duration of the previous one.
- **Test:** The script.
- **Cost:** Up to three more round trips per group.
