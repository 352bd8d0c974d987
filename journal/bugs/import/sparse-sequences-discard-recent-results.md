# `append --producer-id` confirmed every result of a producer with sparse sequences

- **Cause:** At the limit of results, it subtracted a count from a sequence.
- **Fix:** Only the group knows the sequences, so `TOO_MANY_UNCONFIRMED` names their median. A leader of 0.4.0 does not, and the command then fails without confirming anything.
- **Test:** `rejection_names_the_median_of_sparse_sequences`, and the script.
