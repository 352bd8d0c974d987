# The documented etcd user could not compact, and only a log line said so

- **Cause:** Since 3.4.42, 3.5.28 and 3.6.9, `Compact` needs the role `root`.
- **No client can compact without it,** and every put adds a revision. So the operator must grant the role, or turn on etcd's own compaction.
- **Change:** A node tests the permission within seconds of its first write. `cluster status` then fails and names both steps, and an alert fires.
- **Rejected:** Not using such an etcd. A client cannot see `--auto-compaction-retention`, and a cluster without its store cannot fail over.
- **Tests:** `denied_compaction_is_a_capacity_problem_until_the_user_may_compact`. The script of this name first expected a compaction without the role. It now expects
  the report, and its control still expects the compaction.
