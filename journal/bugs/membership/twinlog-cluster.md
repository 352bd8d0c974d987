# Bugs that tests found in twinlog-cluster

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| After the loss of the store, a solo group never got a second copy, and `recover` refused it as available (simulation). | An empty or rebooted peer must read the register first (R10.1), and only a pair can create the register (R13). | `recover` accepts a leader that is not paired as the kept replica, which loses nothing. | `leader_without_a_second_copy_can_be_kept` |
| A group whose newest generation was wiped could not be recovered at all (simulation). | Superseded and retired replicas counted as candidates, so the empty restart was refused, and consensus refused them. | Only entries of the newest generation count. A stopped replica on the kept node is archived. | `group_without_its_newest_generation_restarts_empty` |
| A move never ended (simulation). | The replaced replica had a higher term, so the status took the paired leader for deposed. | Only a member of the leader's pair can supersede it. | `higher_term_of_a_replaced_replica_does_not_supersede_the_leader` |
| `rebuild-store` on a healthy store discarded the registers of solo groups (audit). | Every run drew a new identity. | It needs an empty or outdated store, or `--restored-from-backup`. | `store_is_lost_only_if_it_is_empty_outdated_or_declared_restored` |
| On an overloaded machine, the status showed 0 of 600 live nodes (600 local processes, load average 100). | One fixed timeout of 1.2 s covered the command's own 600 connection attempts. | The wait extends until the first answer, and while answers keep arriving. | None: it depends on timing. |
| After the loss of both disks of a group that had been recovered before, `recover` timed out, and only a second run succeeded (review). | Empty nodes know no generation, so the plan chose 2. The kept replica read a register of that generation, and stopped as superseded. | The command plans an empty restart again with the generation that the replica reports. A plan that keeps entries is never replaced. | `each_loss_of_both_disks_needs_one_recovery_and_fences_the_old_generation` |
| `status --wait-paired --safe-to-stop` failed right after a rebuild of the store (the tests on 2 cores). The loop of a rolling upgrade could have stopped in the same way. | It waited only for the groups. Presumably the other node had not polled the new store yet. | It waits for both conditions. | `rebuilt_store_lets_groups_fail_over_again`, when it loses that race |
