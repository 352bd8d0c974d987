# A restore extended holds by more than its outage

- **Found by:** a model tester of 0.6.0 (`restore_extends_hold`).
- **Symptom:** The deadline of a hold of 60 s moved by 45.8 s after an outage of 0.8 s.
- **Cause:** The outage counted from the group's last time mark or timer, although its later payments showed that its time had run on.
- **Fix:** It counts from the last entry that shows the group time. The deadline then moved by 856 ms after an outage of 790 ms. A log without a clock reading keeps the old rule, because its timestamps can be in the future.
- **Rejected:** Counting from the snapshot's logical time. A wrong clock in any other group raises that, and the holds would expire early.
- **What remains:** A group that was idle before the snapshot also extends its holds by that idle time, which is at most an hour.
- **Test:** The script, and `restored_hold_has_aged_up_to_the_last_entry_of_its_group`.
