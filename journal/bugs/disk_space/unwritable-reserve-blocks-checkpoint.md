# An unwritable reserve file blocked checkpoints

- **Found by:** A model in pass 1, by reading.
- **Symptom:** A checkpoint with large unapplied entries did not start while they stayed unapplied.
- **Cause:** It waited for the reserve file to grow, whatever the error.
- **Fix:** It waits only if the file lacks space. The node logs any other error.
- **Test:** `reserve_file_that_cannot_be_written_blocks_no_checkpoint`.
