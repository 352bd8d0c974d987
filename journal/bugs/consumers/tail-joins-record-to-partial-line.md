# `tail --cursor >> FILE` joined a record to a partial line

- **Found by:** A model, by reading.
- **Symptom:** After a full disk or a crash, the next run wrote its first record into the line that was cut, so a reader of the file lost that record.
- **Cause:** `tail` assumed that the file ends with a line feed.
- **Fix:** It ends such a line first, and warns. It does not truncate the file, whose end another program may have written.
- **Cost:** One read at the start. The partial line stays in the file.
- **Test:** `tail_appends_no_record_to_a_partial_line_of_its_file`.
