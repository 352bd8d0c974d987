# A replica that was superseded after the plan was replaced by an empty log

- **Found by:** A model-run test of 0.3.0.
- **Symptom:** The plan kept 3 records. The replica then read its register, and the command reported success with an empty log.
- **Cause:** The request had only the new generation, so the node chose between its log and an empty one.
- **Fix:** The request names the generation and last position of the planned log. The command also plans again just before its
  first request, which covers nodes of earlier releases except for that short interval.
- **Tests:** `replica_that_is_superseded_after_the_plan_is_not_replaced_by_an_empty_log`, and the script of this name.
- **Cost:** New optional fields in the `Admin` service.
