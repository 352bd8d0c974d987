# The byte limit of a read revealed the size of a redacted record

- **Found by:** A model tester of access lists and limits.
- **Symptom:** The least `max_bytes` that returned a hidden record gave the number of digits of its balance.
- **Cause:** The leader ended the page by the real sizes, before the first node redacted it.
- **Fix:** The leader gets the default limit, and the first node applies `max_bytes` to the redacted page. Rounding the limit would not do: a writer can pad the page to any boundary. A scan of holds and a `Fetch` cannot be shortened afterwards, so their limits are rounded down to a power of two.
- **Cost:** A restricted read with a small `max_bytes` makes the leader read up to `max_records` or 1 MiB.
- **Still open:** Sizes are not secret. The status has the bytes of each replica, and a full page ends by real sizes, since those bound its memory.
- **Tests:** `byte_limit_of_a_read_counts_only_readable_records`, and the script `read_limit_reveals_size_of_redacted_records`.
