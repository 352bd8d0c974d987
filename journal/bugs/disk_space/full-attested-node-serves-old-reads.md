# A wrongly attested leader with a full disk served old reads without a bound

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** It still answered in generation 1, 30 s after the recovery.
- **Cause:** A full node writes no records, so the attestation passed. It read its register only for metadata that it had saved,
  which needs the disk.
- **Fix:** A solo leader with a full disk reads its register once per period.
- **Tests:** The script of this name.
- **Cost:** One background read per solo group and period on a full node.
