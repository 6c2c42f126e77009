# Prometheus alert rules. They expect the jobs cadastre-replica, -witness, -mirror, -follower and -monitor.
groups:
  - name: cadastre-forgeries
    rules:
      - alert: CadastreMonitorDown
        expr: absent(up{job="cadastre-monitor"}) or up{job="cadastre-monitor"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The monitor is not running. If it exited with status 4, it found a forgery.
      - alert: CadastreMonitorBehind
        # A restart sets the metric to 0, so this looks back past it.
        expr: time() - (max_over_time(cadastre_monitor_checked_timestamp_seconds[2h]) > 0) > 300 and on (job, instance) up
        labels: {severity: page}
        annotations:
          summary: The monitor has not been up to date for five minutes. A forgery would go unseen.
      - alert: CadastreMonitorNeverCurrent
        # The range bridges the restarts of a monitor that keeps dying.
        expr: max_over_time(cadastre_monitor_checked_timestamp_seconds[5m]) == 0
        for: 1h
        labels: {severity: page}
        annotations:
          summary: The monitor has not finished its first audit in an hour. See its log.
      - alert: CadastreFollowerAlarm
        expr: cadastre_follower_alarm == 1
        labels: {severity: page}
        annotations:
          summary: A follower has found a forgery. Start a recovery.
      - alert: CadastreFollowerBehind
        expr: time() - cadastre_follower_checked_timestamp_seconds > 120
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A follower is not keeping up with the log. See its status and its log.

  - name: cadastre-service
    rules:
      - alert: CadastreWritesStopped
        expr: time() - max(cadastre_checkpoint_timestamp_seconds) > 60 or absent(cadastre_checkpoint_timestamp_seconds)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No checkpoint has been cosigned for two minutes. Run cadastre status.
      - alert: CadastreFenced
        expr: max(cadastre_mirror_fenced or cadastre_witness_fenced) == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The trustees have fenced the epoch, and the next has not opened. Run cadastre incident status.
      - alert: CadastreCosignersFew
        # For quorums of 25 witnesses in 40, and 2 mirrors in 3.
        expr: cadastre_leader == 1 and (cadastre_witnesses_signing < 30 or cadastre_mirrors_signing < 3)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Few more witnesses or mirrors need fail for writes to stop. Run cadastre status.
      - alert: CadastreNodeDown
        expr: up{job=~"cadastre-(replica|witness|mirror|follower)"} == 0 or cadastre_serving == 0 or cadastre_follower_serving == 0 or cadastre_mirror_ready == 0 or cadastre_witness_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node is down, or does not serve.
      - alert: CadastreArchiveIncomplete
        expr: cadastre_archive_complete == 0 or cadastre_mirror_incomplete_segments > 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: A node still lacks part of the log or its documents. Keep every other copy.
