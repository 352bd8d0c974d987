# Prometheus alert rules for the scrape jobs of prometheus.yml. docs/runbook.md has the procedures.
# The label `cluster` separates the clusters of one Prometheus.
groups:
  - name: twinlog
    rules:
      - alert: TwinlogNodeDown
        expr: up{job="twinlog"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, so its groups have one copy."

      # A group without a leader is in no node's twinlog_led_groups.
      - alert: TwinlogGroupsUnavailable
        expr: max by (job, cluster) (twinlog_cluster_groups) - sum by (job, cluster) (twinlog_led_groups{state!="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no leader that commits. `twinlog cluster status` says why."

      # Without any node, the other critical rules have no series to fire on.
      - alert: TwinlogClusterDown
        expr: >-
          (group by (job, cluster) (up{job="twinlog"}) unless on (job, cluster) twinlog_cluster_groups)
          or on () absent(twinlog_cluster_groups)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node answers, so no payment is served."

      - alert: TwinlogSingleCopy
        expr: max by (job, cluster) (twinlog_single_copy_age_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "Some group has had one copy for {{ $value }} s. Losing that disk makes it unavailable, and loses the writes that no tail protects."

      - alert: TwinlogUnprotectedWrites
        expr: sum by (job, cluster) (twinlog_unprotected_bytes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} bytes have one copy and no tail that reaches the peer's log. Losing that disk loses acknowledged writes."

      - alert: TwinlogTailBudgetFilling
        expr: twinlog_held_tail_bytes > 0.75 * twinlog_held_tail_budget_bytes and twinlog_held_tail_budget_bytes > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The tails on {{ $labels.instance }} are near their budget, at which they stop protecting writes."

      - alert: TwinlogRackRedundancyMissing
        expr: sum by (job, cluster) (twinlog_groups_without_rack_redundancy) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have current copies in only one rack. Losing that rack loses acknowledged writes."

      - alert: TwinlogWitnessFilling
        expr: max by (job, cluster) (twinlog_store_capacity_problem) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The witness store is full or will fill. `twinlog cluster status` names the cause."

      - alert: TwinlogWitnessUnreachable
        expr: twinlog_store_unreachable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the witness store, so its groups cannot fail over."

      - alert: TwinlogWitnessProcessDown
        expr: up{job="twinlog-witness"} == 0 or twinlog_cas_ready == 0 or twinlog_cas_absent_peers > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, is not ready or misses a peer. One more failure stops every failover."

      - alert: TwinlogWitnessRelayDown
        expr: up{job="twinlog-witness-relay"} == 0 or twinlog_relay_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or does not reach the store. The nodes use another relay, or the store."

      - alert: TwinlogWitnessReadsNearCapacity
        expr: rate(twinlog_relay_record_reads_total[1m]) > 100000 or rate(twinlog_cas_record_reads_total[1m]) > 100000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers nearly as many reads as one process can, which delays writes on one copy. Add relays."

      - alert: TwinlogWitnessStoreLost
        expr: twinlog_store_lost == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds the witness store empty or rolled back, so no group can fail over."

      - alert: TwinlogNodeInactive
        expr: twinlog_inactive == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} serves nothing: it may be a copy of a node. Its log says why."

      - alert: TwinlogReplicasBlocked
        expr: twinlog_replicas_blocked > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot lead. `twinlog cluster status` says why."

      - alert: TwinlogReplicasStopped
        expr: twinlog_replicas_stopped > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have stopped. The node's log says why."

      - alert: TwinlogClockDisagrees
        expr: twinlog_clock_disagrees == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} disagrees with its peers. The same error in the other rack could delete data early."

      - alert: TwinlogCertificateExpires
        expr: (twinlog_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its CA, expires in {{ $value | humanizeDuration }}."

      - alert: TwinlogSlowAppends
        expr: >-
          sum by (job, cluster) (rate(twinlog_call_duration_seconds_bucket{method="append",le="0.01"}[5m]))
          / sum by (job, cluster) (
            rate(twinlog_call_duration_seconds_count{method="append"}[5m])
            or rate(twinlog_call_errors_total{method="append",code=~"UNAVAILABLE|DEADLINE_EXCEEDED|OVERLOADED"}[5m])
          ) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the appends take over 10 ms, or are not served."

      - alert: TwinlogSlowNode
        expr: max by (job, cluster) (twinlog_slow_nodes) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are far slower than the others. `twinlog cluster status` names them."

      - alert: TwinlogOverloaded
        expr: rate(twinlog_call_errors_total{code="OVERLOADED"}[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses calls because of a limit on load or memory."

      - alert: TwinlogDiskFull
        expr: twinlog_storage_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes because its disk is full."

      - alert: TwinlogDiskFillsSoon
        expr: predict_linear(twinlog_storage_available_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At its current rate, the disk of {{ $labels.instance }} is full within three days."

      - alert: TwinlogRecordsLost
        expr: delta(twinlog_storage_lost_offsets[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has given up damaged records. `twinlog cluster status` lists them."

      - alert: TwinlogDataDamaged
        expr: increase(twinlog_storage_detected_damage_total[1h]) > 0 or twinlog_storage_damaged_groups > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data, which it repairs from its peers. Check its disk."

      - alert: TwinlogFalseSuspicions
        expr: increase(twinlog_false_peer_suspicions_total[1h]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} repeatedly lost a running peer. Check the network and the peer's disk."

      - alert: TwinlogCreditsPending
        expr: twinlog_oldest_pending_credit_age_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "A credit that {{ $labels.instance }} has debited is pending for {{ $value }} s. See `twinlog credits pending`."

      - alert: TwinlogCreditsRejected
        expr: twinlog_oldest_rejected_credit_age_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "A rejected credit on {{ $labels.instance }} awaits its refund. See `twinlog credits rejected`."

      - alert: TwinlogChannelsUnchecked
        expr: twinlog_unchecked_groups > 0 and on (job, cluster) sum by (job, cluster) (twinlog_ledger_groups) > 0
        labels: {severity: critical}
        annotations:
          summary: "After a forced recovery, the trial balance can be wrong. Run `twinlog credits repair`."

      - alert: TwinlogChannelStopped
        expr: twinlog_stopped_channels > 0
        labels: {severity: critical}
        annotations:
          summary: "Two groups disagree about the credits between them. Run `twinlog credits repair`."

      - alert: TwinlogBackupBehind
        expr: twinlog_backup_lag_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The backup of {{ $labels.instance }} is {{ $value }} s behind. Its log names the cause."

      - alert: TwinlogHoldingCursorStalled
        expr: max by (cluster, cursor) (twinlog_cursor_lag_seconds{cursor!~"backup-.*",holding="true"}) > 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No trim passes {{ $labels.cursor }}, which is {{ $value }} s behind, so the disks will fill. `twinlog cluster status` says how to release it."

      # Raise the limit if backups run on a schedule with --once.
      - alert: TwinlogBackupStalled
        expr: max by (cluster, cursor) (twinlog_cursor_lag_seconds{cursor=~"backup-.*",holding="true"}) > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cursor }} lacks records from {{ $value }} s ago, and retention keeps them until the disks are full. Start `twinlog backup run`, or delete the cursor."
