# Just after `rebuild-store`, `recover` selected intact pairs

- **Found by:** A model tester of pass 1, who attacked the fixes of the operator's commands.
- **Symptom:** Four groups got a needless generation.
- **Cause:** `rebuild-store` returned up to 4 s before the replicas had read their new registers.
- **Fix:** It waits for those reads, for at most 5 s.
- **Tests:** The script of this name.
