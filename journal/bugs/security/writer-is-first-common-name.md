# `writer` was the first of several common names

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The subjects `CN=Users/CN=alice` and `CN=Users/CN=bob` both gave the writer `Users`.
- **Cause:** The first common name is the least specific.
- **Fix:** The last one is used. Stored records keep their `writer`.
- **Tests:** `certificate_name_is_the_last_common_name`, which failed before, and the script `writer_is_first_common_name`.
