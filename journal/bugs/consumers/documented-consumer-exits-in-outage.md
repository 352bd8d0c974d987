# The documented consumers exited in an outage, and did not commit their last records

- **Found by:** Two model testers: one followed the manual, and one tried the public bug reports of other systems.
- **Symptom:** One unavailable group blocked the Python example for 5 s and then ended it. After a burst of 20 records, its lag stayed at 19.
- **Cause:** The example committed inside its loop, which runs only for a page, and let the error of a commit pass. The example of the Rust `Consumer` did the same. Java has no example.
- **Fix:** Both commit from a separate thread or task, and repeat the positions of a failed commit. The manual says that for every language.
- **Cost:** None.
- **Test:** `test_documented_consumer_commits_its_last_record_after_a_failed_commit` runs the manual's code. The Rust example is only compiled.
