# Prometheus alert rules for the scrape job "tabletdb". See docs/reference/metrics.md.
groups:
  - name: tabletdb-promises
    rules:
      - alert: TabletdbReplicaLost
        expr: tabletdb_lost_replicas > 0
        for: 5m
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "{{ $labels.node }} has missing or corrupt replicas. `tabletdb wait` says what their rebuild waits for."
      - alert: TabletdbDiskFailing
        expr: tabletdb_disk_failing == 1 or increase(tabletdb_disk_errors_total[10m]) > 0
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "Writes to the disk of {{ $labels.node }} fail or stall. Its log has the error."
      - alert: TabletdbMetadataFrozen
        expr: tabletdb_metadata_frozen == 1
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "{{ $labels.node }} found that etcd has lost changes. Run `tabletdb metadata rebuild`."
      - alert: TabletdbReplicasBehind
        expr: max by (replica_node) (tabletdb_replica_lag_seconds) > 3600
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "Replicas on {{ $labels.replica_node }} have lacked writes for over an hour. See `tabletdb status`."
      - alert: TabletdbQuorumLost
        expr: sum by (job) (tabletdb_unavailable_tablets) > 0
        for: 1m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: "{{ $value }} tablets have no quorum. Start the nodes that are down."
      - alert: TabletdbRequestsFailing
        expr: rate(tabletdb_request_failures_total[5m]) > 0.001 * rate(tabletdb_request_duration_seconds_count[5m])
        for: 2m
        labels: {severity: critical, promise: P2}
        annotations:
          summary: "More than 0.1% of the {{ $labels.operation }}s on {{ $labels.node }} fail."
      - alert: TabletdbNodeDown
        expr: up{job="tabletdb"} == 0
        for: 2m
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TabletdbNodeRestarting
        expr: changes(tabletdb_start_time_seconds[30m]) > 1
        labels: {severity: warning, promise: P3}
        annotations:
          summary: "{{ $labels.node }} has restarted more than once in 30 minutes."
      - alert: TabletdbMoveWaitedForCompaction
        expr: tabletdb_move_compaction_wait_max_seconds > 60
        labels: {severity: critical, promise: P4}
        annotations:
          summary: "A move from {{ $labels.node }} waited more than 60 s for a compaction."
      - alert: TabletdbMovedSpaceNotFreed
        expr: tabletdb_move_cleanup_max_seconds > 300
        labels: {severity: critical, promise: P5}
        annotations:
          summary: "{{ $labels.node }} kept the files of a moved tablet for more than 5 minutes."
      - alert: TabletdbBackupReleaseSlow
        expr: tabletdb_backup_release_max_seconds > 5 and changes(tabletdb_backup_release_max_seconds[15m]) > 0
        labels: {severity: warning, promise: P6}
        annotations:
          summary: "{{ $labels.node }} released a file more than 5 s after its upload."
      - alert: TabletdbBackupHoldsSpace
        expr: >-
          tabletdb_disk_held_bytes{holder="backup"} > 0
          and ignoring (holder) rate(tabletdb_backup_uploaded_bytes_total[5m]) == 0
        for: 5m
        labels: {severity: warning, promise: P6}
        annotations:
          summary: "A backup holds space on {{ $labels.node }} and uploads nothing. See `tabletdb backup status`."
  - name: tabletdb-disks
    rules:
      - alert: TabletdbDiskRunwayShort
        # Incoming moves stop before the write limit, so their growth does not count.
        expr: >-
          predict_linear(tabletdb_disk_used_bytes[1h], 86400) > tabletdb_disk_write_limit_bytes
          unless ignoring (direction) avg_over_time(tabletdb_moves{direction="incoming"}[1h]) > 0.5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At its current growth, {{ $labels.node }} refuses writes within 24 hours. Add nodes."
      - alert: TabletdbDiskNearlyFull
        expr: tabletdb_disk_used_bytes > 0.85 * tabletdb_disk_capacity_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is more than 85% full. Add nodes."
      - alert: TabletdbDiskFull
        expr: tabletdb_disk_used_bytes > 0.99 * tabletdb_disk_write_limit_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} is within 1% of refusing writes. Add nodes; see `tabletdb space`."
  - name: tabletdb-maintenance
    rules:
      - alert: TabletdbStandbyLags
        expr: min by (job) (tabletdb_standby_lag_seconds) > 120
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standby is over 2 minutes behind its primary. See `tabletdb status`."
      - alert: TabletdbBackupOld
        # Two intervals of the schedule, or two days without a schedule.
        expr: >-
          min by (job) (tabletdb_backup_age_seconds)
          > 2 * max by (job) (tabletdb_backup_interval_seconds + 86400 * (tabletdb_backup_interval_seconds == bool 0))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The cluster has no recent complete backup. See `tabletdb backup status`."
      - alert: TabletdbContinuousBackupLags
        expr: min by (job) (tabletdb_continuous_backup_lag_seconds) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup lacks writes that are over a minute old. See `tabletdb backup continuous status`."
      - alert: TabletdbContinuousBackupHasNoBase
        expr: min by (job) (tabletdb_continuous_backup_needs_base) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "No base backup has followed the start or the last gap of the continuous backup. See `tabletdb backup continuous status`."
      - alert: TabletdbRepairOld
        expr: tabletdb_repair_age_max_seconds > 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A tablet on {{ $labels.node }} has had no repair for a day, so its tombstones stay. Run `tabletdb repair`."
      - alert: TabletdbClockSkewed
        expr: abs(tabletdb_clock_skew_seconds) > 0.1 + tabletdb_clock_uncertainty_seconds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} differs from the cluster time by more than 100 ms. Check NTP."
      - alert: TabletdbClusterTimeUnknown
        expr: tabletdb_clock_synchronized == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} refuses requests that need the time. Start more nodes, or correct their clocks."
      - alert: TabletdbCertificateExpiring
        expr: tabletdb_certificate_expiry_time_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 30 days. Renew it, and restart the node."
