rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a healthy registry raises nothing, and a hung monitor pages
    interval: 1m
    input_series:
      - {series: 'up{job="cadastre-monitor"}', values: 1x30}
      - {series: 'cadastre_monitor_checked_timestamp_seconds{job="cadastre-monitor"}', values: 1+60x10 601x19}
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
  - name: servers that die again and again, each time before they are current
    interval: 1m
    input_series:
      - {series: cadastre_checkpoint_timestamp_seconds, values: 0+60x80}
      - {series: 'up{job="cadastre-monitor", instance="was current"}', values: 1 1 1 0 1x76}
      - {series: 'cadastre_monitor_checked_timestamp_seconds{job="cadastre-monitor", instance="was current"}', values: 1 61 121 stale 0x76}
      - {series: 'up{job="cadastre-monitor", instance="new"}', values: 1x24 0 1x24 0 1x28}
      - {series: 'cadastre_monitor_checked_timestamp_seconds{job="cadastre-monitor", instance="new"}', values: 0x24 stale 0x24 stale 0x28}
      - {series: 'up{job="cadastre-follower"}', values: 1 1 0 1 1 0 1 1 0 1 1 0 stale}
      - {series: 'cadastre_follower_serving{job="cadastre-follower"}', values: 0 0 stale 0 0 stale 0 0 stale 0 0 stale}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="CadastreMonitorBehind"}', value: 1}
          - {labels: '{alertname="CadastreNodeDown"}', value: 1}
      - eval_time: 62m
        expr: count by (alertname) (ALERTS{alertstate="firing", instance="new"})
        exp_samples: [{labels: '{alertname="CadastreMonitorNeverCurrent"}', value: 1}]
  - name: servers that exit every minute, and are started again at once
    interval: 1m
    input_series:
      - {series: cadastre_checkpoint_timestamp_seconds, values: 0+60x20}
      - {series: 'up{job="cadastre-monitor"}', values: 1x20}
      - {series: 'process_start_time_seconds{job="cadastre-monitor"}', values: 0+60x20}
      - {series: 'process_start_time_seconds{job="cadastre-mirror", instance="looping"}', values: 0+60x20}
      - {series: 'process_start_time_seconds{job="cadastre-mirror", instance="upgraded"}', values: 0x5 300x15}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="CadastreMonitorRestarts"}', value: 1}
          - {labels: '{alertname="CadastreNodeRestarts"}', value: 1}
  - name: full disks that stop no write
    interval: 1m
    input_series:
      - {series: 'up{job="cadastre-monitor"}', values: 1x20}
      - {series: 'cadastre_checkpoint_timestamp_seconds{instance="well"}', values: 0+60x20}
      - {series: 'cadastre_checkpoint_timestamp_seconds{instance="full"}', values: 0 60x19}
      - {series: 'cadastre_writes_refused{instance="well"}', values: 0x20}
      - {series: 'cadastre_writes_refused{instance="full"}', values: 0 1x19}
      - {series: cadastre_mirror_disk_fails, values: 0 1x19}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="CadastreReplicaBehind"}', value: 1}
          - {labels: '{alertname="CadastreDiskFails"}', value: 1}
  - name: an outdated epoch renews its checkpoint and takes no change, and then the witnesses go
    interval: 1m
    input_series:
      - {series: 'up{job="cadastre-monitor"}', values: 1x30}
      - {series: cadastre_checkpoint_timestamp_seconds, values: 0+60x10 600x19}
      - {series: cadastre_writes_refused, values: 1x30}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="CadastreWritesRefused"}', value: 1}]
      - eval_time: 25m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="CadastreWritesStopped"}', value: 1}]
