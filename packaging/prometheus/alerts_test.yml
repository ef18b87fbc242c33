# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy node with one failover and one short recovery fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="weir",instance="n1"}', values: 1x30}
      - {series: 'weir_replicas_leaderless{job="weir",instance="n1"}', values: 0x5 40 0x24}
      - {series: 'weir_logs_without_spare{job="weir",instance="n1"}', values: 0x5 40x2 0x22}
      - {series: 'weir_wal_fsync_duration_seconds_bucket{job="weir",instance="n1",le="0.004"}', values: 0+600x30}
      - {series: 'weir_wal_fsync_duration_seconds_bucket{job="weir",instance="n1",le="+Inf"}', values: 0+600x30}
      - {series: 'weir_wal_fsync_delay_seconds{job="weir",instance="n1"}', values: 0.002x30}
      - {series: 'weir_apply_delay_seconds{job="weir",instance="n1"}', values: 0.01x30}
      - {series: 'weir_replica_pauses_total{job="weir",instance="n1"}', values: 0x5 3x25}
      - {series: 'weir_replicas_recovering{job="weir",instance="n1"}', values: 0x5 3x2 0x22}
      - {series: 'weir_disk_free_bytes{job="weir",instance="n1"}', values: 100000000000-1000000x30}
      - {series: 'weir_appends_busy_total{job="weir",instance="n1"}', values: 0x5 500x25}
      - {series: 'weir_appends_timed_out_total{job="weir",instance="n1"}', values: 0x5 9x25}
      - {series: 'weir_append_duration_seconds_bucket{job="weir",instance="n1",le="0.008"}', values: 0+600x30}
      - {series: 'weir_append_duration_seconds_bucket{job="weir",instance="n1",le="+Inf"}', values: 0+600x30}
      - {series: 'weir_elections_total{job="weir",instance="n1"}', values: 0x5 40x25}
      - {series: 'weir_store_repaired_bytes_total{job="weir",instance="n1"}', values: 0x30}
      - {series: 'weir_certificate_expiry_timestamp_seconds{job="weir",instance="n1"}', values: 60000000x30}
      - {series: 'weir_backup_replaced_bytes_total{job="weir",instance="n1"}', values: 0x30}
      - {series: 'weir_logs_with_one_history_copy{job="weir",instance="n1"}', values: 0x5 40x2 0x22}
      - {series: 'weir_key_file_growth_bytes{job="weir",instance="n1"}', values: 2000000000x30}
      - {series: 'weir_key_unfiltered_logs{job="weir",instance="n1"}', values: 0x5 2x2 0x22}
      - {series: 'weir_backup_requests_total{job="weir",instance="n1"}', values: 0 5+12x29}
      - {series: 'weir_backup_failing{job="weir",instance="n1"}', values: 0x5 1x2 0x22}
      - {series: 'weir_backup_oldest_pending_seconds{job="weir",instance="n1"}', values: 3x5 60 120 180 3x21}
      - {series: 'weir_replicas_diverged{job="weir",instance="n1"}', values: 0x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: lasting faults fire all 25 alerts
    interval: 1m
    input_series:
      - {series: 'up{job="weir",instance="n2"}', values: 0x30}
      - {series: 'weir_replicas_leaderless{job="weir",instance="n1"}', values: 40x30}
      - {series: 'weir_logs_without_spare{job="weir",instance="n1"}', values: 40x30}
      - {series: 'weir_wal_fsync_duration_seconds_bucket{job="weir",instance="n1",le="0.128"}', values: 0x30}
      - {series: 'weir_wal_fsync_duration_seconds_bucket{job="weir",instance="n1",le="0.256"}', values: 0+300x30}
      - {series: 'weir_wal_fsync_duration_seconds_bucket{job="weir",instance="n1",le="+Inf"}', values: 0+300x30}
      - {series: 'weir_wal_fsync_delay_seconds{job="weir",instance="n1"}', values: 0+60x30}
      - {series: 'weir_apply_delay_seconds{job="weir",instance="n1"}', values: 9x30}
      - {series: 'weir_replica_pauses_total{job="weir",instance="n1"}', values: 0+1x30}
      - {series: 'weir_replicas_recovering{job="weir",instance="n1"}', values: 3x30}
      - {series: 'weir_disk_free_bytes{job="weir",instance="n1"}', values: 851443712-10485760x30}
      - {series: 'weir_key_file_growth_bytes{job="weir",instance="n1"}', values: 2000000000x30}
      - {series: 'weir_key_unfiltered_logs{job="weir",instance="n1"}', values: 2x30}
      - {series: 'weir_appends_busy_total{job="weir",instance="n1"}', values: 0+6000x30}
      - {series: 'weir_appends_timed_out_total{job="weir",instance="n1"}', values: 0+60x30}
      - {series: 'weir_append_duration_seconds_bucket{job="weir",instance="n1",le="0.128"}', values: 0+500x30}
      - {series: 'weir_append_duration_seconds_bucket{job="weir",instance="n1",le="+Inf"}', values: 0+600x30}
      - {series: 'weir_elections_total{job="weir",instance="n1"}', values: 0+10x30}
      - {series: 'weir_store_repaired_bytes_total{job="weir",instance="n1"}', values: 0x5 4096x25}
      - {series: 'weir_certificate_expiry_timestamp_seconds{job="weir",instance="n1"}', values: 86400x30}
      - {series: 'weir_backup_replaced_bytes_total{job="weir",instance="n1"}', values: 0x5 4096x25}
      - {series: 'weir_logs_with_one_history_copy{job="weir",instance="n1"}', values: 7x30}
      - {series: 'weir_backup_requests_total{job="weir",instance="n1"}', values: 0x30}
      - {series: 'weir_backup_failing{job="weir",instance="n1"}', values: 1x30}
      - {series: 'weir_backup_oldest_pending_seconds{job="weir",instance="n1"}', values: 0+60x30}
      - {series: 'weir_replicas_diverged{job="weir",instance="n1"}', values: 1x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 25}]}
    alert_rule_test:
      - alertname: WeirSlowApply
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: weir, instance: n1}
            exp_annotations: {summary: Committed entries on n1 wait 9s for apply}
      - alertname: WeirDiskAlmostFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, job: weir, instance: n1}
            exp_annotations: {summary: n1 has 512MiB of disk space left}
      - alertname: WeirBackupBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, job: weir, instance: n1}
            exp_annotations: {summary: The backup lacks records of n1 that are 30m 0s old}
      - alertname: WeirSingleHistoryCopy
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: weir}
            exp_annotations: {summary: The old records of 7 logs have one reachable copy}
