# Prometheus alert rules for nodes that are scraped as the job "weir". docs/monitoring.md says what to do about each.
groups:
  - name: weir
    rules:
      - alert: WeirNodeDown
        expr: up{job="weir"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: WeirReplicasWithoutLeader
        expr: weir_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} know no leader"
      - alert: WeirReplicasDiverged
        expr: weir_replicas_diverged > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have stopped, because their logs have two histories"
      - alert: WeirLogsWithoutSpare
        expr: sum by (job) (weir_logs_without_spare) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more failure would stop {{ $value }} logs"
      - alert: WeirSingleHistoryCopy
        expr: sum by (job) (weir_logs_with_one_history_copy) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The old records of {{ $value }} logs have one reachable copy"
      - alert: WeirSlowFsync
        expr: histogram_quantile(0.9, rate(weir_wal_fsync_duration_seconds_bucket[2m])) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A tenth of the fsyncs on {{ $labels.instance }} take more than 100 ms"
      # The histogram counts only fsyncs that have returned.
      - alert: WeirDiskHung
        expr: weir_wal_fsync_delay_seconds > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "An fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}"
      - alert: WeirSlowApply
        expr: weir_apply_delay_seconds > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Committed entries on {{ $labels.instance }} wait {{ $value | humanizeDuration }} for apply"
      - alert: WeirReplicasKeepPausing
        expr: increase(weir_replica_pauses_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replicas on {{ $labels.instance }} keep falling behind their backlog limit"
      - alert: WeirRecoveryNotFinishing
        expr: weir_replicas_recovering > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are paused or recovering"
      - alert: WeirDiskFillingUp
        expr: predict_linear(weir_disk_free_bytes[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 4 hours"
      - alert: WeirDiskAlmostFull
        expr: weir_disk_free_bytes < 1024 * 1024 * 1024
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left"
      - alert: WeirKeysOutgrowDisk
        expr: weir_key_file_growth_bytes > weir_disk_free_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The idempotency keys on {{ $labels.instance }} will need {{ $value | humanize1024 }}B more than now, which its disk lacks"
      - alert: WeirKeyFiltersDoNotFit
        expr: weir_key_unfiltered_logs > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} logs on {{ $labels.instance }} read the disk for each new idempotency key"
      - alert: WeirAppendsRefused
        expr: sum by (job) (rate(weir_appends_busy_total[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Flow control refuses {{ $value | humanize }} appends per second"
      - alert: WeirAppendsTimingOut
        expr: sum by (job) (rate(weir_appends_timed_out_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} appends per second end with an unknown outcome"
      - alert: WeirSlowAppends
        expr: histogram_quantile(0.99, rate(weir_append_duration_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The append p99 on {{ $labels.instance }} is above 100 ms"
      - alert: WeirElectionsRepeating
        expr: increase(weir_elections_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps suspecting its leaders"
      - alert: WeirStoredDataDamaged
        expr: increase(weir_store_repaired_bytes_total[1h]) > 0 or increase(weir_store_scrub_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged records on its disk, or could not check them"
      - alert: WeirCertificateExpiring
        expr: weir_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
      - alert: WeirCertificateAlmostExpired
        expr: weir_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 3 days"
      # A node with an object store makes requests when it starts.
      - alert: WeirNoBackup
        expr: sum by (job) (weir_backup_requests_total) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No node has an object store, so a deletion or the loss of the disks is final"
      - alert: WeirBackupFailing
        expr: weir_backup_failing > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot upload to the object store"
      - alert: WeirBackupBehind
        expr: weir_backup_oldest_pending_seconds > 300
        labels: {severity: critical}
        annotations:
          summary: "The backup lacks records of {{ $labels.instance }} that are {{ $value | humanizeDuration }} old"
      - alert: WeirBackupObjectsLost
        expr: increase(weir_backup_replaced_bytes_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has uploaded records again, because the object store had lost or damaged them"
