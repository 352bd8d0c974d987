# A batch of expiries exceeded the limit of an append

- **Found by** a model tester of holds, with `expiry_batch_exceeds_append_limit.py`. No release had the bug.
- **Symptom.** A leader logged 1,025 records in one append, and a reply of `Subscribe` ended inside it.
- **Cause.** The expiry of a hold of a closed account takes four records, and the batch allowed for three.
- **Fix.** A batch has up to 204 timers instead of 256, which leaves room for the restored and the overdue holds of the same entry.
- **Cost.** A quarter more entries for many holds with one deadline.
- **Test.** `expiry_of_many_holds_of_a_closed_account_leaves_room_for_the_other_records_of_its_entry`.
