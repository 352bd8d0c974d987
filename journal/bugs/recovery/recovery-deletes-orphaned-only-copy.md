# Orphaned files were deleted after a forced recovery

- **Found by:** A model tester of pass 3.
- **Symptom:** A solo leader lost its manifest. Ten seconds after the recovery it deleted the only copy of the records at risk.
- **Cause:** A refill of any generation made the files obsolete.
- **Fix:** They are deleted only while every group is in generation 1. An earlier recovery counts too, because the files may hold its
  archives. The status shows their size.
- **Test:** The script of this name.
- **Cost:** In a cluster that has ever had a forced recovery, the operator removes orphaned files, also if a refill needs their space.
