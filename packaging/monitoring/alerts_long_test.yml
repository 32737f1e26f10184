# For `promtool test rules`. A pair that is down for days keeps its alerts, unless its nodes are no longer targets.
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 5m
    input_series:
      - { series: 'twindisk_status_available{job="twindisk",instance="down",pair="down",node="a"}', values: '1x3 stale' }
      - { series: 'up{job="twindisk",instance="down"}', values: '1x3 0x900' }
      - { series: 'twindisk_status_available{job="twindisk",instance="retired",pair="retired",node="a"}', values: '1x3 stale' }
      - { series: 'up{job="twindisk",instance="retired"}', values: '1x3 stale' }
    alert_rule_test:
      - alertname: TwindiskPairDown
        eval_time: 3d
        exp_alerts:
          - exp_labels: { pair: down, severity: critical }
            exp_annotations: { summary: "No node of pair down serves guests" }
      - alertname: TwindiskNodeSilent
        eval_time: 3d
        exp_alerts:
          - exp_labels: { pair: down, severity: warning }
            exp_annotations: { summary: "A node of pair down reports no status" }
