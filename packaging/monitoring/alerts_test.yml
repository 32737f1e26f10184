# For `promtool test rules`. Each alert must fire once for pair "bad", and not for pair "good".
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="twindisk-witness",instance="good"}', values: '1x10' }
      - { series: 'etcd_server_has_leader{job="twindisk-witness",instance="good"}', values: '1x10' }
      - { series: 'up{job="twindisk-witness",instance="dead"}', values: '0x10' }
      - { series: 'up{job="twindisk-witness",instance="isolated"}', values: '1x10' }
      - { series: 'etcd_server_has_leader{job="twindisk-witness",instance="isolated"}', values: '0x10' }
      - { series: 'up{job="other",instance="other"}', values: '0x10' }
    alert_rule_test:
      - alertname: TwindiskWitnessMemberDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: twindisk-witness, instance: dead, severity: warning }
            exp_annotations: { summary: "Witness member dead is down or cut off: stop no other member" }
          - exp_labels: { job: twindisk-witness, instance: isolated, severity: warning }
            exp_annotations: { summary: "Witness member isolated is down or cut off: stop no other member" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_status_available{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_status_available{pair="good",node="b"}', values: '1x20' }
      - { series: 'twindisk_status_available{pair="bad",node="a"}', values: '1x3 stale' }
      - { series: 'twindisk_status_available{pair="bad",node="b"}', values: '1x3 stale' }
      - { series: 'twindisk_serving{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_serving{pair="good",node="b"}', values: '0x20' }
      - { series: 'twindisk_serving{pair="bad",node="a"}', values: '1x3 stale' }
    alert_rule_test:
      - alertname: TwindiskPairDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: critical }
            exp_annotations: { summary: "No node of pair bad serves guests" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_serving{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_serving{pair="good",node="b"}', values: '0x20' }
      - { series: 'twindisk_serving{pair="bad",node="a"}', values: '1x20' }
      - { series: 'twindisk_serving{pair="bad",node="b"}', values: '1x20' }
    alert_rule_test:
      - alertname: TwindiskTwoPrimaries
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: critical }
            exp_annotations: { summary: "Both nodes of pair bad serve guests: stop one" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_status_available{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_status_available{pair="good",node="b"}', values: '1x20' }
      - { series: 'twindisk_status_available{pair="bad",node="a"}', values: '1x20' }
      - { series: 'twindisk_status_available{pair="bad",node="b"}', values: '1x3 stale' }
    alert_rule_test:
      - alertname: TwindiskNodeSilent
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "A node of pair bad reports no status" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_can_fail_over{pair="good",node="a"}', values: '1x19 0' }
      - { series: 'twindisk_can_fail_over{pair="good",node="b"}', values: '1x19 0' }
      - { series: 'twindisk_can_fail_over{pair="bad",node="a"}', values: '0x20' }
      - { series: 'twindisk_can_fail_over{pair="bad",node="b"}', values: '0x20' }
    alert_rule_test:
      - alertname: TwindiskCannotFailOver
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "Pair bad cannot fail over: see twindisk status" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_resync_running{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_resync_running{pair="good",node="b"}', values: '1x20' }
      - { series: 'twindisk_resync_running{pair="bad",node="a"}', values: '1x20' }
      - { series: 'twindisk_resync_running{pair="bad",node="b"}', values: '1x20' }
      - { series: 'twindisk_resync_done_bytes{pair="good",node="a"}', values: '0+100x20' }
      - { series: 'twindisk_resync_done_bytes{pair="good",node="b"}', values: '0+100x20' }
      - { series: 'twindisk_resync_done_bytes{pair="bad",node="a"}', values: '500x20' }
      - { series: 'twindisk_resync_done_bytes{pair="bad",node="b"}', values: '500x20' }
    alert_rule_test:
      - alertname: TwindiskResyncStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "The resync of pair bad makes no progress" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_unrepaired_divergences{pair="good",node="a"}', values: '0x20' }
      - { series: 'twindisk_unrepaired_divergences{pair="good",node="b"}', values: '0x20' }
      - { series: 'twindisk_unrepaired_divergences{pair="bad",node="a"}', values: '2x20' }
      - { series: 'twindisk_unrepaired_divergences{pair="bad",node="b"}', values: '2x20' }
    alert_rule_test:
      - alertname: TwindiskUnrepairedDivergence
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: critical }
            exp_annotations: { summary: "The copies of pair bad differ: see twindisk verify report" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_divergences{pair="good",node="a"}', values: '3x20' }
      - { series: 'twindisk_divergences{pair="good",node="b"}', values: '3x20' }
      - { series: 'twindisk_divergences{pair="bad",node="a"}', values: '3x10 4x10' }
      - { series: 'twindisk_divergences{pair="bad",node="b"}', values: '3x10 4x10' }
    alert_rule_test:
      - alertname: TwindiskNewDivergence
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "Pair bad reported a divergence in the last hour" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_divergences{pair="restarted",node="a"}', values: '3x20' }
      - { series: 'twindisk_divergence_reports_total{pair="restarted",node="a"}', values: '5x10 0x10' }
      - { series: 'twindisk_divergences{pair="merged",node="a"}', values: '3x20' }
      - { series: 'twindisk_divergence_reports_total{pair="merged",node="a"}', values: '5x10 6x10' }
    alert_rule_test:
      - alertname: TwindiskNewDivergence
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: merged, severity: warning }
            exp_annotations: { summary: "Pair merged reported a divergence in the last hour" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_verify_age_seconds{pair="good",node="a"}', values: '80000x20' }
      - { series: 'twindisk_verify_age_seconds{pair="good",node="b"}', values: '80000x20' }
      - { series: 'twindisk_verify_age_seconds{pair="bad",node="a"}', values: '90000x20' }
      - { series: 'twindisk_verify_age_seconds{pair="bad",node="b"}', values: '90000x20' }
      - { series: 'twindisk_verify_period_seconds{pair="good",node="a"}', values: '86400x20' }
      - { series: 'twindisk_verify_period_seconds{pair="good",node="b"}', values: '86400x20' }
      - { series: 'twindisk_verify_period_seconds{pair="bad",node="a"}', values: '86400x20' }
      - { series: 'twindisk_verify_period_seconds{pair="bad",node="b"}', values: '86400x20' }
    alert_rule_test:
      - alertname: TwindiskVerifyOverdue
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "Pair bad has blocks that were not compared within verify_period" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_digest_failures_total{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_digest_failures_total{pair="good",node="b"}', values: '1x20' }
      - { series: 'twindisk_digest_failures_total{pair="bad",node="a"}', values: '0x10 1x10' }
      - { series: 'twindisk_digest_failures_total{pair="bad",node="b"}', values: '0x10 1x10' }
    alert_rule_test:
      - alertname: TwindiskDigestFailures
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "The replication link of pair bad corrupts frames" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_disk_errors_total{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_disk_errors_total{pair="good",node="b"}', values: '1x20' }
      - { series: 'twindisk_disk_errors_total{pair="bad",node="a"}', values: '0x10 1x10' }
      - { series: 'twindisk_disk_errors_total{pair="bad",node="b"}', values: '0x10 1x10' }
    alert_rule_test:
      - alertname: TwindiskDiskErrors
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "A disk of pair bad returns errors" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_request_errors_total{pair="good",node="a"}', values: '1x20' }
      - { series: 'twindisk_request_errors_total{pair="good",node="b"}', values: '1x20' }
      - { series: 'twindisk_request_errors_total{pair="bad",node="a"}', values: '0x10 1x10' }
      - { series: 'twindisk_request_errors_total{pair="bad",node="b"}', values: '0x10 1x10' }
    alert_rule_test:
      - alertname: TwindiskRequestErrors
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: critical }
            exp_annotations: { summary: "Guests of pair bad get I/O errors" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_failed_hooks{pair="good",node="a"}', values: '0x20' }
      - { series: 'twindisk_failed_hooks{pair="good",node="b"}', values: '0x20' }
      - { series: 'twindisk_failed_hooks{pair="bad",node="a"}', values: '1x20' }
      - { series: 'twindisk_failed_hooks{pair="bad",node="b"}', values: '1x20' }
    alert_rule_test:
      - alertname: TwindiskHookFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: critical }
            exp_annotations: { summary: "A hook of pair bad failed, so VMs may be down" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_certificate_expiry_timestamp_seconds{pair="good",node="a"}', values: '9000000x20' }
      - { series: 'twindisk_certificate_expiry_timestamp_seconds{pair="good",node="b"}', values: '9000000x20' }
      - { series: 'twindisk_certificate_expiry_timestamp_seconds{pair="bad",node="a"}', values: '2000000x20' }
      - { series: 'twindisk_certificate_expiry_timestamp_seconds{pair="bad",node="b"}', values: '2000000x20' }
    alert_rule_test:
      - alertname: TwindiskCertificateExpiring
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "A certificate of pair bad is unreadable or expires within 30 days" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_failed_snapshots{pair="good",node="a"}', values: '0x20' }
      - { series: 'twindisk_snapshot_age_seconds{pair="good",node="a"}', values: '0+60x20' }
      - { series: 'twindisk_failed_snapshots{pair="failed",node="a"}', values: '1x20' }
      - { series: 'twindisk_snapshot_age_seconds{pair="old",node="a"}', values: '90000+60x20' }
    alert_rule_test:
      - alertname: TwindiskSnapshotAbandoned
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: failed, severity: warning }
            exp_annotations: { summary: "A snapshot of pair failed has failed or is older than a day, so a backup may be missing" }
          - exp_labels: { pair: old, severity: warning }
            exp_annotations: { summary: "A snapshot of pair old has failed or is older than a day, so a backup may be missing" }
  - interval: 1m
    input_series:
      - { series: 'twindisk_vm_problem{pair="good",node="a"}', values: '0x20' }
      - { series: 'twindisk_vm_problem{pair="bad",node="a"}', values: '1x20' }
      - { series: 'twindisk_disk_space_low{pair="good",node="a"}', values: '0x20' }
      - { series: 'twindisk_disk_space_low{pair="bad",node="a"}', values: '1x20' }
      - { series: 'twindisk_disk_free_bytes{pair="growing",node="a"}', values: '400-1x20' }
      - { series: 'twindisk_disk_size_bytes{pair="growing",node="a"}', values: '1000x20' }
      - { series: 'twindisk_disk_unallocated_bytes{pair="growing",node="a"}', values: '5000x20' }
      - { series: 'twindisk_disk_free_bytes{pair="thick",node="a"}', values: '400-1x20' }
      - { series: 'twindisk_disk_size_bytes{pair="thick",node="a"}', values: '1000x20' }
      - { series: 'twindisk_disk_unallocated_bytes{pair="thick",node="a"}', values: '0x20' }
    alert_rule_test:
      - alertname: TwindiskVMProblem
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "A VM of pair bad does not run, or would not after a failover: see twindisk status" }
      - alertname: TwindiskDiskFillingUp
        eval_time: 20m
        exp_alerts:
          - exp_labels: { pair: bad, severity: warning }
            exp_annotations: { summary: "A data directory of pair bad is nearly full, or will be within a day" }
          - exp_labels: { pair: growing, severity: warning }
            exp_annotations: { summary: "A data directory of pair growing is nearly full, or will be within a day" }
