# Review of the proofs for the open losses and wrong answers of 0.6.0

A model that wrote none of them read the proofs and the recorded attempts at 87fb12b0. It read the journal, not the code behind it, and ran none of these tests.
The fixes that it names are on paper. Bugs that only cost availability are omitted.

A proof must exclude every fix at any cost, under these premises:

1. One ordinary fault, and a power loss of the whole site, heal without an operator.
2. Credits flow through a rack cut.
3. A pair commits without the witness. This one is from the requirements, and the proofs for two nodes fail without it.

A bug has two rows if its proof covers only a part. An attempt that only narrowed a bug does not count for its remainder.
The tests are those that are expected to fail. Many of the scripts were written after the review, and ran on that commit or a later one.

## Rollbacks and lost disks

| Bug | Verdict | Reason, or the fix that remains | Test |
|---|---|---|---|
| The only active replica loses its disk without a complete tail | Proof holds | No other disk has the write, and the requirements accept that. | `lost_survivor_without_tail_loses_writes` |
| [Both replicas reboot onto copies](../bugs/rollback/unrecorded-windows.md), or [both disks lose a flush](../bugs/rollback/reverted-wal-sectors-look-torn.md), with two nodes | Proof holds | | `pair_reboots_onto_unrecorded_copies`, `reverted_wal_sectors_look_torn` |
| The same with more nodes | Only rejects a cost | A third node's flush in each commit. [The general proof](../protocol/wal-position-keepers.md#what-remains) is valid, but needs that node restored too. | `pair_reboots_onto_recent_copies_beside_other_nodes` |
| [A follower resumes from a memory image](../bugs/rollback/reverted-follower-wins-alone.md), with two nodes | Proof holds | | `memory_image_of_follower_wins_alone` |
| The same with more nodes | Only rejects a cost | A third node in each commit | `memory_image_of_follower_wins_beside_other_nodes` |
| [A holder resumes from a memory image](../bugs/rollback/memory-image-of-holder-elects-peer.md) | Only rejects a cost | A record write before each acknowledgement | `memory_image_of_holder_elects_peer` |
| A survivor with a holder resumes from a memory image, or both reboot onto copies | No attempt | The same record write | `survivor_and_holder_reboot_onto_copies`. None for the image, which a restarted process cannot stand in for. |
| [A survivor is reverted after an unrecorded rejoin or vote](../bugs/rollback/unrecorded-windows.md) | Only rejects a cost | No paired commit before the register has the rejoin | `survivor_on_a_copy_from_before_its_vote_does_not_win_the_same_term` |
| [Two reverted replicas pair](../bugs/rollback/reverted-solo-disk-wins-vote.md) before they read their records | Proof holds for memory images on two nodes | Otherwise it only rejects a cost: a third node in each commit, or an operator's attestation for each start on a lost store. | `memory_images_pair_without_store` |
| [The original disk returns after a late fence of its copy](../bugs/rollback/forgotten-fence-elects-restored-survivor.md) | No attempt | A write of the register after every reboot | `late_fence_elects_original_disk` |
| [A late mount without the record of its move](../bugs/rollback/late-mount-after-outdated-rebuild.md) | Only rejects a cost | Refuse to start after a move that cannot be recorded, and give the shipped unit a writable path. | `late_mount_without_move_record` |
| [A wrong volume looks like a replaced disk](../bugs/rollback/wrong-volume-counts-as-replaced-disk.md) | Proof holds | A node that returns with an empty disk is one ordinary fault. | `wrong_volume_counts_as_replacement_of_hidden_disk` |
| [A node that is wrongly attested as stopped](../bugs/recovery/attested-node-keeps-acknowledging.md) serves during `recover` | No attempt | No proof is written. | `attested_node_acknowledges_during_recover` |
| [Entries after a destroyed WAL sector or tail block](../storage/redundancy-of-an-only-copy.md) are only archived | Only rejects a cost | Log the hashes of each entry's keys elsewhere, and continue after a lost range. The destroyed entry itself cannot return. | `corruption_of_both_copies_of_a_record_costs_no_later_entry`, `forced_recovery_appends_the_entries_after_corruption_beyond_the_parity_of_a_tail` |
| [Two consecutive files of a tail are lost](../bugs/tails/corrupt-tail-block-destroys-later-writes.md) | No attempt | Each file names its tail, and a repair lists the directory. | `two_consecutive_missing_files_hide_no_other_file_of_their_tail` |
| [A crash forgets a corrupt block](../bugs/corruption/restart-forgets-damage.md) | Only rejects a cost | A durable note before each cold read, or a scrub before a restarted node reports its copy as intact | `crash_during_the_manifest_write_keeps_new_damage` |

## The witness store

| Bug | Verdict | Reason, or the fix that remains | Test |
|---|---|---|---|
| [Two CAS processes reboot on restored directories](../bugs/witness/cas-service-serves-after-rollback.md#what-no-rule-can-detect) | Proof holds | It covers the service. The next rows have the nodes. | `cas_service_accepts_two_restored_directories` |
| One CAS process resumes from a memory image while a second is down | Proof holds | Only for a cut and a pause too short to notice. Longer ones make its execution without a loss three faults. | `resumed_cas_process_loses_write`, with longer ones |
| [A node runs through a restore of the store](../bugs/rollback/restored-store-elects-fenced-replica.md) | Only rejects a cost | Stop its register calls in a new term until another node attests. With two nodes that can conflict with premise 1, if a node shares a machine with the store's leader. | `restored_store_elects_running_replica` |
| The attesting node knows nothing later, or every address has changed | No attempt | After a new term, wait for the group's own peer or holder. All of them return after a power loss. | `outdated_nodes_attest_restored_store`. None for the addresses. |
| [All CAS processes resume from one image](../bugs/rollback/resumed-cas-process-elects-fenced-replica.md), or S3 is restored | No attempt | For a starting node, a wait after every start. For a running one of two nodes, the proof for a follower's image would carry over, but is not written. | `resumed_cas_service_elects_fenced_replica`, `restored_s3_store_elects_fenced_replica` |
| [Delayed requests to deleted keys on MinIO](../bugs/witness/minio-deleted-register-admits-stale-fence.md#what-no-client-can-detect) | Proof holds | For any protocol that decides in that store. A further key only raises the number of faults. | `write_whose_deleted_chain_is_restored_by_a_duplicate_request_counts_for_nobody` |
| [etcd without fsync](../bugs/witness/unsafe-no-fsync-is-accepted.md) hides its metrics, or fails before the next check | Only rejects a cost | Refuse an etcd without metrics. Check a member before using it after each of its restarts, which the option needs. | `etcd_without_fsync_and_metrics_is_accepted`, `etcd_without_fsync_confirms_fence_before_next_check`. Neither cuts the power. |
| [etcd shrinks to one member within 10 s](../bugs/witness/etcd-member-removal-serves-stale-read.md) | No attempt | Send every read through the log on the affected versions. | None |
| [After `rebuild-store`, a lost edit or a lowered limit is dropped](../cluster/metadata-merge.md#what-remains) | Only rejects a cost | Report the conflict, and refuse further edits of that item until the operator decides. | `rebuild_drops_lost_grant`, `rebuild_drops_lost_lower_limit` |

## Transfers and holds

| Bug | Verdict | Reason, or the fix that remains | Test |
|---|---|---|---|
| [A credit from a complete cut disappears](../ledger/credits-wait-for-both-racks.md#what-remains) with the rack of its debit | Proof holds | In the instant after the heal, only the lost rack has the transfer. | `rack_loss_before_catch_up_reverses_credit` |
| Such a credit already has two copies, is reversed, and overdraws its payee | Only rejects a cost | Let no credit cross before its debit has, as a replica or as a tail. Credits still flow in the cut. The payees' groups stay on one copy for longer, and without end if a source fits on no disk. | The same script, whose assertion that fix would not satisfy |
| The credits of a group with both replicas in the lost rack are reversed | Only rejects a cost | They wait for a copy in the other rack. | `rack_loss_reverses_credit_of_pair_in_one_rack` |
| [`--accept-incomplete` leaves a remainder](../ledger/channel-repair.md#options) | Only rejects a cost | Running totals in the rows of channels would give the amount to book. That no procedure can name the account is proven. | `accepted_incomplete_repair_creates_money` |
| [`recover` exits with 0 without a repair](../bugs/transfers/recover-succeeds-while-only-payee-is-unavailable.md) | Only rejects a cost | Fail beside any unavailable group. That breaks only scripts. | `recover_misses_first_transfer_of_witness_outage` |
| [A forced recovery loses a decline](../bugs/recovery/recovery-applies-refused-fallback.md), and keeps an earlier attempt | Only rejects a cost | Withhold `logged` from a decline on one copy while the peer may have another attempt. | `recovery_applies_payment_declined_on_one_copy` |
| [A history lacks the end of a hold](../bugs/transfers/capture-is-missing-from-statement.md) | No attempt | A form of change without a record of the key | `statement_of_a_key_without_a_balance_has_the_capture_of_its_hold` |
| [A step during a reboot of both replicas counts as age](../ledger/group-time.md), for holds in a reboot of the whole site | Proof holds | A hold must end neither early nor late. | `step_during_a_reboot_of_both_replicas_expires_no_hold` |
| The same for idempotency keys and retention, or while another machine keeps running | Only rejects a cost | Count only measured time, since a late expiry of those is safe. Use that machine's monotonic clock. | `step_during_reboot_expires_idempotency_key`, whose witness keeps running |
| [A rebooted successor counts the difference of two clocks](../bugs/time/failover-between-clocks-expires-holds.md), or a late one extends holds | No attempt | For the first, save the lowest estimate. | `rebooted_successor_expires_holds`, `late_successor_extends_holds`. The first did not reproduce after only a crash, nor the second with equal clocks. |
| [A debit that succeeds reveals a balance](../ledger/hidden-balances.md) | Proof holds | | `applied_debits_reveal_balance` |

## Backups and imports

| Bug | Verdict | Reason, or the fix that remains | Test |
|---|---|---|---|
| [A payment needs a repeated hold that had expired](../ledger/overdue-holds.md#limits) | Only rejects a cost | The proof presumes today's request. A repeat that has the hold's original deadline tells its two histories apart. | `repeated_payment_spends_the_amount_of_a_repeated_hold_that_had_expired` |
| It needs more than 16,384 overdue holds | Attempt failed | An index on disk was not tried. | `payment_can_spend_more_overdue_holds_than_the_index_keeps` |
| Without `--for-restore`, [holds run during a restore](../bugs/backup/holds-run-during-repair-of-restore.md), and the target first answers as an empty ledger | No attempt | The restore refuses such a cluster, or for the holds sets the flag. | `restored_hold_keeps_its_remaining_time_in_a_cluster_that_was_not_created_for_it`, `unlocked_restore_target_declines_paid_transfer` |
| [A restored hold lacks its dropped timer](../bugs/backup/restored-hold-lacks-dropped-timer.md) | Only rejects a cost | Scan all holds after a restore. | `restored_hold_lacks_dropped_timer` |
| [`--until` omits payments](../bugs/backup/restore-until-omits-payments-during-clock-jump.md) after a small or a hidden jump | Only rejects a cost | Withdraw the times between the two steps. Nothing was tried for jumps of up to 1 s. | `times_of_a_small_clock_jump_between_two_runs_cannot_be_selected` |
| [A trim by a leader of 0.5.0 costs snapshots](../bugs/backup/trim-by-old-leader-drops-snapshots-between-runs.md) | Proof holds | That release has deleted the entries. | `trim_by_old_leader_drops_snapshots_between_runs` |
| [A piped export of 0.3.0 is imported partly](../bugs/import/import-applies-partial-transfer.md) | Only rejects a cost | Store the pipe in a file first. | `piped_export_of_release_0_3_that_lacks_a_line_appends_nothing` |

## Clients

| Bug | Verdict | Reason, or the fix that remains | Test |
|---|---|---|---|
| [A late consumer starts early](../clients/late-start.md#no-exact-start-after-a-reboot) after a reboot of the whole site | Proof holds | It may neither skip a record nor end in an outage. | `late_consumer_start_replays_records_after_reboot_of_site` |
| The same while another machine keeps running | Only rejects a cost | The proof compares only the logs, the clocks and the client. The monotonic clock of the witness or a third node can relate the two boots. | `late_consumer_start_replays_records_after_reboot` |
| [The same after the reboot of one replica](../bugs/consumers/late-consumer-start-replays-records-after-reboot.md) of an idle group | No attempt | Its peer reports the time that it has measured. This is new in 0.6.0. | `late_consumer_start_replays_records_after_reboot_of_one_replica` |
| [The same after a step back and a restart](../bugs/consumers/late-consumer-start-replays-records-after-slow-clocks.md) | Attempt failed | Two attempts | `late_consumer_start_replays_records_after_slow_clocks` |
| [It starts 7 s early](../bugs/consumers/late-consumer-start-repeats-records-after-failover.md) while timestamps are in the future | Only rejects a cost | The real time in each append | `successor_dates_such_records_exactly` |
| After a step, a reboot and a trim, it **skips** trimmed records without an error | Only rejects a cost | End with `OFFSET_OUT_OF_RANGE`, as before the fix of that error. The proof's premise is that it never skips. This has since been done. | `late_status_counts_no_downtime_even_if_the_records_before_it_are_trimmed` |
| [`AsyncClient` skips a reply](../bugs/clients/async-iterator-skips-wrapped-reply.md) whose task a stored exception keeps | Attempt failed | The attempt repeated delivered pages. | `test_reply_whose_task_a_stored_exception_keeps_is_repeated` |
| [A cursor change applies again after a failover](../clients/late-cursor-calls.md) | Only rejects a cost | End the call with an unknown outcome, or replicate the versions. | `deletion_with_an_unknown_outcome_applies_once_across_a_failover` |
| A cursor change without a version is delayed on its link | Proof holds | Only while such calls must be served, as those of 0.5.0 must | `delayed_commit_without_version_undoes_rewind` |
| [A proxy holds an append for a whole window](../bugs/clients/unbounded-delay-repeats-payment.md) | Only rejects a cost | An expiring token from the leader, like a cursor's version, needs no clock of the client. | `proxy_delay_repeats_payment` |
| [`tail --cursor` skips what its reader has buffered](../bugs/consumers/tail-cursor-passes-unread-pipe.md) | Proof holds | A pipe has no acknowledgement. | `tail_cursor_passes_buffer_of_its_reader` |

## Before `finalize-upgrade`

A node of 0.5.0 cannot be fixed. That proves nothing for a node of 0.6.0 at format version 5, which can store what 0.5.0 ignores, as it does with the grants of `id`.

| Bug | Verdict | Reason, or the fix that remains | Test |
|---|---|---|---|
| [The view lists a lost payment](../bugs/backup/view-returns-lost-payment-after-gap.md) | Only rejects a cost | The proof holds only for a recovery by 0.5.0. A later release could keep the index elsewhere, such as in a cursor. | `view_returns_lost_payment_before_finalization` |
| [A late credit applies after the repair](../bugs/transfers/late-delivery-is-applied-after-repair.md) | Only rejects a cost | Poll the store after each election. | `leader_with_outdated_metadata_logs_no_late_credit_before_the_finalization` |
| [A restricted name takes another's ID](../ledger/shared-ids.md#the-upgrade) | Only rejects a cost | Deny IDs without a grant at once. | `restricted_name_takes_ids_before_finalization` |
| A grant overrides a lost withdrawal | No attempt | | `lost_withdrawal_outlasts_an_unrelated_grant_at_format_version_5` |
| One corrupt sector or lost file suffices, a late cursor call undoes a later one, `recover` omits a repair, a backup misses a limit, a consumer skips records, and refusals reveal a balance | No attempt | Each is fixed at format version 6. | `one_wal_bit_archives_later_records_before_finalization`, `lost_tail_file_hides_earlier_files_before_finalization`, `late_commit_recreates_cursor_before_finalization`, `recover_omits_repair_before_finalization`, `backup_omits_setting_before_finalization`, `late_consumer_start_skips_records_before_finalization`, `debit_grant_reveals_balance_before_finalization`. A late call of this release's client did not reproduce, even at a leader of 0.5.0. |
