# An outdated record of a move refused the current directory

- **Found by:** a model tester of the fixes of 0.6.0.
- **Symptom:** After a second move under 0.5.0, the upgraded node needed `--abandon-storage`.
- **Cause:** The record did not say when it was written.
- **Fix:** It has the directory's counter (R17) at the move. A directory with a higher one under the same store identity is not the copy that the move has left. A match with the store's directory record would not do, since a restored store names that copy.
- **Tests:** `former_disk_is_refused_without_the_store_and_an_outdated_move_record_refuses_nothing`, and the reproduction.
