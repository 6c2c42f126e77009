rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a healthy registry raises nothing, and a hung monitor pages
    interval: 1m
    input_series:
      - {series: 'up{job="cadastre-monitor"}', values: 1x30}
      - {series: cadastre_monitor_checked_timestamp_seconds, values: 1+60x10 601x19}
      - {series: cadastre_checkpoint_timestamp_seconds, values: 0+60x30}
      - {series: cadastre_follower_checked_timestamp_seconds, values: 0+60x30}
      - {series: cadastre_follower_alarm, values: 0x30}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="CadastreMonitorBehind"}', value: 1}]
  - name: a forgery ends the monitor, and the recovery stops writes
    interval: 1m
    input_series:
      - {series: 'up{job="cadastre-monitor"}', values: 1 0x29}
      - {series: cadastre_follower_alarm, values: 0 1x29}
      - {series: cadastre_checkpoint_timestamp_seconds, values: 0+60x5 300x24}
      - {series: cadastre_mirror_fenced, values: 0x5 1x24}
    promql_expr_test:
      - eval_time: 20m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="CadastreMonitorDown"}', value: 1}
          - {labels: '{alertname="CadastreFollowerAlarm"}', value: 1}
          - {labels: '{alertname="CadastreWritesStopped"}', value: 1}
          - {labels: '{alertname="CadastreFenced"}', value: 1}
