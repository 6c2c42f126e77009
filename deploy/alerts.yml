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
      - alert: CadastreMonitorRestarts
        # A monitor that is started again within a minute is never down for long, nor up for long.
        expr: changes(process_start_time_seconds{job="cadastre-monitor"}[30m]) > 2
        labels: {severity: page}
        annotations:
          summary: The monitor keeps exiting, so a forgery may go unseen. See its log and its disk.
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
      - alert: CadastreWritesRefused
        # A leader that refuses every change may still renew its checkpoint.
        expr: min(cadastre_writes_refused) == 1 unless on () time() - max(cadastre_checkpoint_timestamp_seconds) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Checkpoints come, but every change is refused. Run cadastre status.
      - alert: CadastreReplicaBehind
        expr: time() - (cadastre_checkpoint_timestamp_seconds > 0) > 30 unless on () time() - max(cadastre_checkpoint_timestamp_seconds) > 30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A replica serves an ever older state, while the others go on. Check its disk and its links.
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
      - alert: CadastreNodeRestarts
        expr: changes(process_start_time_seconds{job=~"cadastre-(replica|witness|mirror|follower)"}[30m]) > 2
        labels: {severity: ticket}
        annotations:
          summary: A node keeps exiting. See its log.
      - alert: CadastreDiskFails
        expr: cadastre_mirror_disk_fails == 1 or cadastre_witness_disk_fails == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A witness's or mirror's disk is full or failing, so it cosigns nothing.
      - alert: CadastreArchiveIncomplete
        expr: cadastre_archive_complete == 0 or cadastre_mirror_incomplete_segments > 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: A node still lacks part of the log or its documents. Keep every other copy.
