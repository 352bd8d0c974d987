# Tests of alerts.yml: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: each signal is healthy for ten minutes and then fails
    interval: 1m
    input_series:
      - {series: 'up{job="twinlog"}', values: 1x10 0x80}
      - {series: 'up{job="twinlog-witness"}', values: 1x10 0x80}
      - {series: 'twinlog_relay_ready', values: 1x10 0x80}
      - {series: 'twinlog_cluster_groups', values: 8x91}
      - {series: 'twinlog_led_groups{state="paired"}', values: 8x10 7x80}
      - {series: 'twinlog_single_copy_age_seconds', values: 5x10 90x80}
      - {series: 'twinlog_cas_probe_spacing_seconds', values: 0.001x10 0.003x80}
      - {series: 'twinlog_call_errors_total{code="OVERLOADED"}', values: 0x10 1+1x80}
      - {series: 'twinlog_storage_available_bytes', values: 1000x10 990-10x80}
      - {series: 'twinlog_storage_lost_offsets', values: 0x10 1+1x80}
      - {series: 'twinlog_false_peer_suspicions_total', values: 0x10 1+1x80}
      - {series: 'twinlog_store_unreachable', values: 0x10 1x80}
      - {series: 'twinlog_store_lost', values: 0x10 1x80}
      - {series: 'twinlog_inactive', values: 0x10 1x80}
      - {series: 'twinlog_replicas_blocked', values: 0x10 1x80}
      - {series: 'twinlog_replicas_stopped', values: 0x10 1x80}
      - {series: 'twinlog_clock_disagrees', values: 0x10 1x80}
      - {series: 'twinlog_storage_disk_full', values: 0x10 1x80}
      - {series: 'twinlog_storage_damaged_groups', values: 0x10 1x80}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="TwinlogNodeDown"}', value: 1}
          - {labels: '{alertname="TwinlogWitnessProcessDown"}', value: 1}
          - {labels: '{alertname="TwinlogWitnessRelayDown"}', value: 1}
          - {labels: '{alertname="TwinlogGroupsUnavailable"}', value: 1}
          - {labels: '{alertname="TwinlogSingleCopy"}', value: 1}
          - {labels: '{alertname="TwinlogProbesSpaced"}', value: 1}
          - {labels: '{alertname="TwinlogOverloaded"}', value: 1}
          - {labels: '{alertname="TwinlogDiskFillsSoon"}', value: 1}
          - {labels: '{alertname="TwinlogRecordsLost"}', value: 1}
          - {labels: '{alertname="TwinlogFalseSuspicions"}', value: 1}
          - {labels: '{alertname="TwinlogWitnessUnreachable"}', value: 1}
          - {labels: '{alertname="TwinlogWitnessStoreLost"}', value: 1}
          - {labels: '{alertname="TwinlogNodeInactive"}', value: 1}
          - {labels: '{alertname="TwinlogReplicasBlocked"}', value: 1}
          - {labels: '{alertname="TwinlogReplicasStopped"}', value: 1}
          - {labels: '{alertname="TwinlogClockDisagrees"}', value: 1}
          - {labels: '{alertname="TwinlogDiskFull"}', value: 1}
          - {labels: '{alertname="TwinlogDataDamaged"}', value: 1}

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

  - name: one archive has stopped on one node, one is current, and a consumer is behind
    interval: 1m
    input_series:
      - {series: 'twinlog_cursor_lag_seconds{cursor="archive-1",holding="true",instance="a"}', values: 20+60x4}
      - {series: 'twinlog_cursor_lag_seconds{cursor="archive-1",holding="true",instance="b"}', values: 0x4}
      - {series: 'twinlog_cursor_lag_seconds{cursor="archive-2",holding="true",instance="a"}', values: 25x4}
      - {series: 'twinlog_cursor_lag_seconds{cursor="billing",holding="false",instance="a"}', values: 900x4}
    promql_expr_test:
      - expr: count by (cursor) (ALERTS{alertstate="firing",alertname="TwinlogArchiveBehind"})
        eval_time: 3m
        exp_samples: [{labels: '{cursor="archive-1"}', value: 1}]

  - name: one node has completed no erasure for two hours
    interval: 1m
    input_series:
      - {series: 'twinlog_storage_erasure_lag_seconds{instance="a"}', values: "7200"}
      - {series: 'twinlog_storage_erasure_lag_seconds{instance="b"}', values: "1900"}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TwinlogErasureLate"})
        eval_time: 1m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
