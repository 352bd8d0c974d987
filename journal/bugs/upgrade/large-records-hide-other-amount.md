# Large records kept the amount check of format version 1 from comparing anything

- **Found by:** a model tester of pass 2.
- **Symptom:** Another amount passed although the previous balance was adjacent.
- **Cause:** The check read forward from 1,024 records earlier, and gave up after 256 KiB.
- **Fix:** It reads up to four pages backward, and repeats a truncated one with at most the square root of its length.
- **Test:** The script.
