# Prometheus alert rules. They expect one job for all nodes of a cluster, and their
# durations suit the default settings. Only the leader exports the cluster's gauges. So
# `max by (job)` keeps an alert's labels through a failover, and `last_over_time` keeps
# it pending or firing while there is no leader.
groups:
  - name: chunksched
    rules:
      - alert: ChunkschedChunksUnavailable
        expr: >-
          (max by (job) (chunksched_unavailable_chunks)
          or (max by (job) (last_over_time(chunksched_unavailable_chunks[10m]))
          unless max by (job) (chunksched_archive_lag_seconds) > 10)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have no replica on a connected worker"
          runbook: docs/operations.md#chunkschedchunksunavailable

      # The leader omits the count while it depends on workers that have restarted in an outage of the archive.
      - alert: ChunkschedChunkAvailabilityUnknown
        expr: >-
          max by (job) (chunksched_archive_lag_seconds) > 10
          unless max by (job) (chunksched_unavailable_chunks)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Chunks may be unavailable: the leader cannot count their replicas until the archive answers"
          runbook: docs/operations.md#chunkschedchunkavailabilityunknown

      # Under churn some chunks are always below their floor, so this rule takes a share.
      - alert: ChunkschedChunksBelowFloor
        expr: >-
          (max by (job) (chunksched_chunks_below_floor / chunksched_visible_chunks)
          or max by (job) (last_over_time(chunksched_chunks_below_floor[10m]) / last_over_time(chunksched_visible_chunks[10m]))) > 0.02
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the chunks are below their replica floor"
          runbook: docs/operations.md#chunkschedchunksbelowfloor

      - alert: ChunkschedRepairStuck
        expr: >-
          (max by (job) (chunksched_chunks_below_floor)
          or max by (job) (last_over_time(chunksched_chunks_below_floor[10m]))) > 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "Some chunk has been below its replica floor at every check for 3 hours"
          runbook: docs/operations.md#chunkschedrepairstuck

      - alert: ChunkschedMassFailure
        expr: >-
          (max by (job) (chunksched_mass_failure)
          or max by (job) (last_over_time(chunksched_mass_failure[10m]))) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Over a third of the workers are silent, and only last copies are repaired"
          runbook: docs/operations.md#chunkschedmassfailure

      # A job whose schedulers have all vanished keeps its own alert for a week.
      - alert: ChunkschedNoLeader
        expr: >-
          group by (job) (present_over_time(chunksched_scheduler_leader[7d]))
          unless max by (job) (chunksched_scheduler_leader) == 1
          or absent_over_time(chunksched_scheduler_leader[7d])
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No scheduler is the leader"
          runbook: docs/operations.md#chunkschednoleader

      - alert: ChunkschedSchedulerDown
        expr: sum by (job) (chunksched_scheduler_ready) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} of the 3 schedulers are ready"
          runbook: docs/operations.md#chunkschedschedulerdown

      - alert: ChunkschedRecoveryWaiting
        expr: max by (job) (chunksched_restoring) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A recovery has not published its first snapshot"
          runbook: docs/operations.md#chunkschedrecoverywaiting

      - alert: ChunkschedWatermarkStalled
        expr: >-
          (max by (job) (chunksched_watermark_age_seconds)
          or max by (job) (last_over_time(chunksched_watermark_age_seconds[10m]))) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The watermark is {{ $value | humanizeDuration }} old"
          runbook: docs/operations.md#chunkschedwatermarkstalled

      - alert: ChunkschedChangeDelayed
        expr: >-
          (max by (job) (chunksched_oldest_change_seconds)
          or max by (job) (last_over_time(chunksched_oldest_change_seconds[10m]))) > 1800
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A change has been pending for {{ $value | humanizeDuration }}"
          runbook: docs/operations.md#chunkschedchangedelayed

      - alert: ChunkschedDiskFull
        expr: >-
          (max by (job) (chunksched_used_bytes / (chunksched_capacity_bytes > 0))
          or max by (job) (last_over_time(chunksched_used_bytes[10m]) / (last_over_time(chunksched_capacity_bytes[10m]) > 0))) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The workers that are not dead use {{ $value | humanizePercentage }} of their capacity"
          runbook: docs/operations.md#chunkscheddiskfull

      - alert: ChunkschedPaused
        expr: >-
          (max by (job, switch) (chunksched_paused)
          or max by (job, switch) (last_over_time(chunksched_paused[10m]))) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The switch {{ $labels.switch }} has been paused for 6 hours"
          runbook: docs/operations.md#chunkschedpaused

      - alert: ChunkschedWorkerFaulty
        expr: >-
          (max by (job, worker) (chunksched_faulty_worker)
          or (max by (job, worker) (last_over_time(chunksched_faulty_worker[10m])) unless on (job) chunksched_visible_chunks)) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.worker }} is faulty"
          runbook: docs/operations.md#chunkschedworkerfaulty

      - alert: ChunkschedArchiveLagging
        expr: >-
          (max by (job) (chunksched_archive_lag_seconds)
          or max by (job) (last_over_time(chunksched_archive_lag_seconds[10m]))) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of the catalog has been behind or unreadable for {{ $value | humanizeDuration }}"
          runbook: docs/operations.md#chunkschedarchivelagging

      - alert: ChunkschedOriginFailing
        expr: >-
          (max by (job) (chunksched_origin_failing)
          or max by (job) (last_over_time(chunksched_origin_failing[10m]))) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Downloads from the origin fail"
          runbook: docs/operations.md#chunkschedoriginfailing

      - alert: ChunkschedOriginObjectWrong
        expr: >-
          (max by (job) (chunksched_wrong_objects)
          or max by (job) (last_over_time(chunksched_wrong_objects[10m]))) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The origin's object is missing or wrong for {{ $value }} versions"
          runbook: docs/operations.md#chunkschedoriginobjectwrong

      - alert: ChunkschedGatewaySilent
        expr: >-
          (max by (job, gateway) (chunksched_silent_gateway)
          or (max by (job, gateway) (last_over_time(chunksched_silent_gateway[10m])) unless on (job) chunksched_visible_chunks)) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.gateway }} has stopped reporting"
          runbook: docs/operations.md#chunkschedgatewaysilent

      - alert: ChunkschedNoGateway
        expr: >-
          (max by (job) (chunksched_gateways)
          or max by (job) (last_over_time(chunksched_gateways[10m]))) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No gateway is in contact"
          runbook: docs/operations.md#chunkschednogateway

      # Renewal starts with 60 days left.
      - alert: ChunkschedCertificateExpiring
        expr: chunksched_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/operations.md#chunkschedcertificateexpiring

      - alert: ChunkschedGatewayStale
        expr: chunksched_gateway_stale == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} has no current snapshot"
          runbook: docs/operations.md#chunkschedgatewaystale

      - alert: ChunkschedQueriesFailing
        expr: >-
          sum by (job) (rate(chunksched_gateway_requests_total{code=~"chunk_unavailable|workers_overloaded|gateway_overloaded|too_many_queries|stale_snapshot|query_timeout|engine_failed|no_agreement|no_engine|snapshot_behind|root_unknown|not_ready|internal"}[5m])
          or rate(chunksched_gateway_abandoned_requests_total[5m]))
          / sum by (job) (rate(chunksched_gateway_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries fail"
          runbook: docs/operations.md#chunkschedqueriesfailing
