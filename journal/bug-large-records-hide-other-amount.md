# Large records keep the amount check of format version 1 from comparing anything

- **Found by:** a model tester of pass 2.
- **Symptom:** Another amount passed although the previous balance was adjacent.
- **Cause:** The check reads forward from 1,024 records earlier, and gives up after 256 KiB.
- **Fix:** Open, and not tried. Reading pages backward would also narrow `distant_old_result_hides_other_amount`.
- **Test:** The script, which is expected to fail.
