# Prometheus alert rules. They expect one job for all nodes of a cluster. Only the
# leader exports the cluster's gauges, so `max by (job)` keeps an alert's labels
# through a failover. The durations suit the default settings.
groups:
  - name: chunksched
    rules:
      - alert: ChunkschedChunksUnavailable
        expr: max by (job) (chunksched_unavailable_chunks) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have no replica on a connected worker"
          runbook: docs/operations.md#chunkschedchunksunavailable

      # Under churn some chunks are always below their floor, so this rule takes a share.
      - alert: ChunkschedChunksBelowFloor
        expr: max by (job) (chunksched_chunks_below_floor / chunksched_visible_chunks) > 0.02
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the chunks are below their replica floor"
          runbook: docs/operations.md#chunkschedchunksbelowfloor

      - alert: ChunkschedRepairStuck
        expr: max by (job) (chunksched_chunks_below_floor) > 0
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "Some chunk has been below its replica floor at every check for 3 hours"
          runbook: docs/operations.md#chunkschedrepairstuck

      - alert: ChunkschedMassFailure
        expr: max by (job) (chunksched_mass_failure) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Over a third of the workers are silent, and only last copies are repaired"
          runbook: docs/operations.md#chunkschedmassfailure

      - alert: ChunkschedNoLeader
        expr: max by (job) (chunksched_scheduler_leader) == 0 or absent(chunksched_scheduler_leader)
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

      - alert: ChunkschedWatermarkStalled
        expr: max by (job) (chunksched_watermark_age_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The watermark is {{ $value | humanizeDuration }} old"
          runbook: docs/operations.md#chunkschedwatermarkstalled

      - alert: ChunkschedChangeDelayed
        expr: max by (job) (chunksched_oldest_change_seconds) > 1800
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A change has been pending for {{ $value | humanizeDuration }}"
          runbook: docs/operations.md#chunkschedchangedelayed

      - alert: ChunkschedDiskFull
        expr: max by (job) (chunksched_used_bytes / (chunksched_capacity_bytes > 0)) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the fleet's capacity is used"
          runbook: docs/operations.md#chunkscheddiskfull

      - alert: ChunkschedPaused
        expr: max by (job, switch) (chunksched_paused) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The switch {{ $labels.switch }} has been paused for 6 hours"
          runbook: docs/operations.md#chunkschedpaused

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
          sum by (job) (rate(chunksched_gateway_requests_total{code=~"chunk_unavailable|workers_overloaded|gateway_overloaded|too_many_queries|stale_snapshot|query_timeout|engine_failed|not_ready|internal"}[5m]))
          / sum by (job) (rate(chunksched_gateway_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the queries fail"
          runbook: docs/operations.md#chunkschedqueriesfailing
