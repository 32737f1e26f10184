# Each alert fires once per pair, whichever of its nodes shows the condition.
groups:
  - name: twindisk
    rules:
      - record: twindisk:known_node
        # A node is known for a day after its last scrape, and for as long as it remains a target.
        expr: >-
          group by (pair, node, job, instance) (max_over_time(twindisk_status_available[1d]))
          or (group by (pair, node, job, instance) (max_over_time(twindisk:known_node[1d])) and on (job, instance) up)
      - alert: TwindiskPairDown
        expr: max by (pair) (twindisk:known_node) unless on (pair) (twindisk_serving == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node of pair {{ $labels.pair }} serves guests"
      - alert: TwindiskTwoPrimaries
        expr: sum by (pair) (twindisk_serving) > 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Both nodes of pair {{ $labels.pair }} serve guests: stop one"
      - alert: TwindiskNodeSilent
        expr: count by (pair) (max by (pair, node) (twindisk:known_node) unless on (pair, node) (twindisk_status_available == 1))
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A node of pair {{ $labels.pair }} reports no status"
      - alert: TwindiskWitnessMemberDown
        # This one fires for each member of the witness.
        expr: up{job="twindisk-witness"} == 0 or etcd_server_has_leader{job="twindisk-witness"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Witness member {{ $labels.instance }} is down or cut off: stop no other member"
      - alert: TwindiskCannotFailOver
        expr: min by (pair) (twindisk_can_fail_over) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Pair {{ $labels.pair }} cannot fail over: see twindisk status"
      - alert: TwindiskResyncStalled
        expr: count by (pair) (twindisk_resync_running == 1 and changes(twindisk_resync_done_bytes[5m]) == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The resync of pair {{ $labels.pair }} makes no progress"
      - alert: TwindiskUnrepairedDivergence
        expr: max by (pair) (twindisk_unrepaired_divergences) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The copies of pair {{ $labels.pair }} differ: see twindisk verify report"
      - alert: TwindiskNewDivergence
        # The counter includes reports that merge with stored ones. The gauge includes those just before or after a restart.
        expr: >-
          max by (pair) (increase(twindisk_divergence_reports_total[1h])) > 0
          or max by (pair) (twindisk_divergences - min_over_time(twindisk_divergences[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Pair {{ $labels.pair }} reported a divergence in the last hour"
      - alert: TwindiskVerifyOverdue
        expr: max by (pair) (twindisk_verify_age_seconds / twindisk_verify_period_seconds) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Pair {{ $labels.pair }} has blocks that were not compared within verify_period"
      - alert: TwindiskDigestFailures
        expr: sum by (pair) (increase(twindisk_digest_failures_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The replication link of pair {{ $labels.pair }} corrupts frames"
      - alert: TwindiskDiskErrors
        expr: sum by (pair) (increase(twindisk_disk_errors_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A disk of pair {{ $labels.pair }} returns errors"
      - alert: TwindiskRequestErrors
        expr: sum by (pair) (increase(twindisk_request_errors_total[15m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Guests of pair {{ $labels.pair }} get I/O errors"
      - alert: TwindiskHookFailed
        expr: max by (pair) (twindisk_failed_hooks) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A hook of pair {{ $labels.pair }} failed, so VMs may be down"
      - alert: TwindiskVMProblem
        expr: max by (pair) (twindisk_vm_problem) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A VM of pair {{ $labels.pair }} does not run, or would not after a failover: see twindisk status"
      - alert: TwindiskDiskFillingUp
        expr: count by (pair) (twindisk_disk_space_low == 1 or (twindisk_disk_free_bytes < twindisk_disk_unallocated_bytes and twindisk_disk_free_bytes < twindisk_disk_size_bytes / 2 and predict_linear(twindisk_disk_free_bytes[6h], 86400) < 0))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A data directory of pair {{ $labels.pair }} is nearly full, or will be within a day"
      - alert: TwindiskCertificateExpiring
        expr: min by (pair) (twindisk_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A certificate of pair {{ $labels.pair }} is unreadable or expires within 30 days"
      - alert: TwindiskSnapshotAbandoned
        expr: max by (pair) (twindisk_failed_snapshots > 0 or twindisk_snapshot_age_seconds > 86400)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A snapshot of pair {{ $labels.pair }} has failed or is older than a day, so a backup may be missing"
