# Tests of alerts.yml: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'twinlog_cluster_groups{instance="a"}', values: 8 8 stale}
      - {series: 'twinlog_led_groups{instance="a",state="paired"}', values: 8 8 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="TwinlogClusterDown"}', value: 1}]

  - name: appends time out, and the successful ones are fast
    interval: 1m
    input_series:
      - &fast_appends {series: 'twinlog_call_duration_seconds_bucket{method="append",le="0.01"}', values: 0+1000x20}
      - &all_appends {series: 'twinlog_call_duration_seconds_count{method="append"}', values: 0+1000x20}
      - {series: 'twinlog_call_errors_total{method="append",code="DEADLINE_EXCEEDED"}', values: 0+20x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="TwinlogSlowAppends"})
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 1}]

  - name: declined payments are not slow
    interval: 1m
    input_series:
      - *fast_appends
      - *all_appends
      - {series: 'twinlog_call_errors_total{method="append",code="CONDITION_FAILED"}', values: 0+500x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TwinlogSlowAppends"}', eval_time: 20m, exp_samples: []}

  - name: groups have both copies in one rack
    interval: 1m
    input_series:
      - {series: 'twinlog_groups_without_rack_redundancy{instance="a"}', values: 4x20}
      - {series: 'twinlog_groups_without_rack_redundancy{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="TwinlogRackRedundancyMissing"})
        eval_time: 20m
        exp_samples: [{labels: "{}", value: 1}]

  - name: one controller finds a slow node
    interval: 1m
    input_series:
      - {series: 'twinlog_slow_nodes{instance="a"}', values: 0 1 1}
      - {series: 'twinlog_slow_nodes{instance="b"}', values: 0 0 0}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="TwinlogSlowNode"})
        eval_time: 2m
        exp_samples: [{labels: "{}", value: 1}]

  - name: one certificate expires within a day, one in 100 days, and one process has none
    interval: 1m
    input_series:
      - {series: 'twinlog_certificate_expiry_timestamp_seconds{instance="a"}', values: "86400"}
      - {series: 'twinlog_certificate_expiry_timestamp_seconds{instance="b"}', values: "8640000"}
      - {series: 'twinlog_certificate_expiry_timestamp_seconds{instance="c"}', values: "0"}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TwinlogCertificateExpires"})
        eval_time: 1m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: a healthy cluster hides no outage of another
    interval: 15s
    input_series:
      - {series: 'twinlog_cluster_groups{job="twinlog",cluster="leaderless",instance="a"}', values: 8x20}
      - {series: 'twinlog_led_groups{job="twinlog",cluster="leaderless",instance="a",state="paired"}', values: 0x20}
      - {series: 'up{job="twinlog",cluster="healthy",instance="b"}', values: 1x20}
      - {series: 'twinlog_cluster_groups{job="twinlog",cluster="healthy",instance="b"}', values: 8x20}
      - {series: 'twinlog_led_groups{job="twinlog",cluster="healthy",instance="b",state="paired"}', values: 8x20}
      - {series: 'up{job="twinlog",cluster="down",instance="c"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TwinlogGroupsUnavailable",cluster="leaderless"}', value: 1}
          - {labels: '{alertname="TwinlogClusterDown",cluster="down"}', value: 1}

  - name: writes on one copy are unprotected only without a tail, and a tail near its budget warns
    interval: 15s
    input_series:
      - {series: 'twinlog_unprotected_bytes{job="twinlog",cluster="backfilled",instance="a"}', values: 500 500 0x18}
      - {series: 'twinlog_held_tail_bytes{job="twinlog",cluster="backfilled",instance="a"}', values: 80x20}
      - {series: 'twinlog_held_tail_budget_bytes{job="twinlog",cluster="backfilled",instance="a"}', values: 100x20}
      - {series: 'twinlog_unprotected_bytes{job="twinlog",cluster="trimmed",instance="b"}', values: 500x20}
      - {series: 'twinlog_held_tail_bytes{job="twinlog",cluster="trimmed",instance="b"}', values: 10x20}
      - {series: 'twinlog_held_tail_budget_bytes{job="twinlog",cluster="trimmed",instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing",alertname=~".*(Tail|Unprotected).*"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TwinlogTailBudgetFilling",cluster="backfilled"}', value: 1}
          - {labels: '{alertname="TwinlogUnprotectedWrites",cluster="trimmed"}', value: 1}

  - name: an unchecked group alerts only in a cluster with transfers
    interval: 15s
    input_series:
      - {series: 'twinlog_unchecked_groups{instance="a"}', values: 1x4}
      - {series: 'twinlog_ledger_groups{instance="b"}', values: 0 0 0 1 1}
      - {series: 'twinlog_ledger_groups{instance="c",cluster="other"}', values: 1x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TwinlogChannelsUnchecked"})
        eval_time: 15s
        exp_samples: []
      - expr: count by (instance) (ALERTS{alertname="TwinlogChannelsUnchecked"})
        eval_time: 1m
        exp_samples: [{labels: '{instance="a"}', value: 1}]

  - name: only old credits and stopped channels alert
    interval: 15s
    input_series:
      - {series: 'twinlog_oldest_pending_credit_age_seconds{instance="a"}', values: 31x4}
      - {series: 'twinlog_oldest_rejected_credit_age_seconds{instance="a"}', values: 901x4}
      - {series: 'twinlog_stopped_channels{instance="a"}', values: 1x4}
      - {series: 'twinlog_oldest_pending_credit_age_seconds{instance="b"}', values: 8x4}
      - {series: 'twinlog_oldest_rejected_credit_age_seconds{instance="b"}', values: 60x4}
      - {series: 'twinlog_stopped_channels{instance="b"}', values: 0x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname=~"TwinlogCredits.*|TwinlogChannelStopped"})
        eval_time: 1m
        exp_samples: [{labels: '{instance="a"}', value: 3}]

  - name: a slow backup and a dead one alert
    interval: 15s
    input_series:
      - {series: 'twinlog_backup_lag_seconds{cluster="slow"}', values: 61x10}
      - {series: 'twinlog_cursor_lag_seconds{cluster="dead",cursor="backup-1",holding="true"}', values: 121x10}
      - {series: 'twinlog_backup_lag_seconds{cluster="healthy"}', values: 20x10}
      - {series: 'twinlog_cursor_lag_seconds{cluster="healthy",cursor="backup-1",holding="true"}', values: 20x10}
      - {series: 'twinlog_cursor_lag_seconds{cluster="healthy",cursor="fraud",holding="true"}', values: 121x10}
      - {series: 'twinlog_cursor_lag_seconds{cluster="healthy",cursor="report",holding="false"}', values: 3601x10}
      - {series: 'twinlog_cursor_lag_seconds{cluster="dead",cursor="fraud",holding="true"}', values: 3601x10}
    promql_expr_test:
      - expr: count by (cluster, cursor) (ALERTS{alertstate="firing",alertname="TwinlogHoldingCursorStalled"})
        eval_time: 2m
        exp_samples:
          - {labels: '{cluster="dead",cursor="fraud"}', value: 1}
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing",alertname=~"TwinlogBackup.*"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TwinlogBackupBehind",cluster="slow"}', value: 1}
          - {labels: '{alertname="TwinlogBackupStalled",cluster="dead"}', value: 1}
