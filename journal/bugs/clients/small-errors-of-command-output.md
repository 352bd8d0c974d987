# Small errors in the output of commands, and in one alert

A model tester found these by following the manual of 0.5.0 literally.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cluster status` printed "0 rejected" and too few holds while groups were unavailable. | Only leaders report those counts. | The line names the number of omitted groups. | `counts_of_credits_name_the_groups_that_they_omit` |
| `replace-rack` after `evacuate-rack` printed "moved 0 of 0 replicas: 16 copying". | The total came from the first plan, which lacks the moves that restore rack redundancy. | The total rises with later plans. | `progress_counts_the_moves_that_the_first_plan_lacked` |
| The `access` commands that a restore prints failed for a name that starts with `-`. | The name was parsed as an option. | `--` precedes such a name. | `missing_access_list_is_rejected_with_its_commands` |
| `TwinlogChannelsUnchecked` fired in a cluster without transfers if another cluster of the same Prometheus had some. | The sum ignored the label `cluster`. | It is grouped by `job` and `cluster`. | `deploy/alerts_test.yml` |

The fixes cost nothing. Two reports changed only the manual, because scripts rely on the behavior: `cursor set` and `cursor delete` succeed for 0 groups,
and `hold create --expires-in 6m` means minutes.
