# A size limit passed without `--yes`, and the next leader deleted 80% of the records

- **Found by:** A model tester of pass 2, from a lead of pass 1.
- **Symptom:** After a move, `cluster retention --retention-size` previewed 0 records. The other replica then trimmed 790 of 990.
- **Cause:** The preview counted whole segments of the leader, which had one where its peer had ten.
- **Fix:** It includes the segment that straddles the limit, as that for the age does, and so bounds every layout.
- **Tests:** The script of this name.
- **Cost:** The printed bound is higher by up to one segment per group.
