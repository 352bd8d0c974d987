# After `rebuild-store`, healthy nodes stayed not safe to stop

- **Found by:** A model tester of pass 2.
- **Symptom:** After a cut of 2 s during the rebuild, `--safe-to-stop` failed until the next election.
- **Cause:** A follower that had campaigned before its register existed never read it again.
- **Fix:** It reads an invalid register again after each back-off.
- **Tests:** The script of this name.
