# Commands that use the store ignored `--endpoints`

- **Found by:** A model tester of pass 1.
- **Symptom:** An omitted `--witness-prefix` made `cluster retention` delete another cluster's records.
- **Cause:** The nodes' addresses came only from the store.
- **Fix:** The command refuses an endpoint of another cluster, and endpoints of which none is listed or answers as a member.
- **Tests:** `endpoint_of_another_cluster_is_refused`, and the script of this name.
