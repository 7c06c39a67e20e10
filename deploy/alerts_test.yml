# promtool test rules deploy/alerts_test.yml
# A check of ALERTS lists every alert that fires, so it also shows that no other does.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster under churn, through a failover
    interval: 1m
    input_series:
      - {series: 'chunksched_scheduler_leader{job="c",instance="s1"}', values: 1x9 0x30}
      - {series: 'chunksched_scheduler_leader{job="c",instance="s2"}', values: 0x10 1x29}
      - {series: 'chunksched_scheduler_ready{job="c",instance="s1"}', values: 1x9 0 0 1x28}
      - {series: 'chunksched_scheduler_ready{job="c",instance="s2"}', values: 1x40}
      - {series: 'chunksched_scheduler_ready{job="c",instance="s3"}', values: 1x40}
      - {series: 'chunksched_visible_chunks{job="c"}', values: 200000x40}
      - {series: 'chunksched_chunks_below_floor{job="c"}', values: 900x40}
      - {series: 'chunksched_unavailable_chunks{job="c"}', values: 0x40}
      - {series: 'chunksched_mass_failure{job="c"}', values: 0x40}
      - {series: 'chunksched_watermark_age_seconds{job="c"}', values: 3x40}
      - {series: 'chunksched_oldest_change_seconds{job="c"}', values: 40x40}
      - {series: 'chunksched_archive_lag_seconds{job="c"}', values: 2x19 25 0x19}
      - {series: 'chunksched_used_bytes{job="c"}', values: 75x40}
      - {series: 'chunksched_capacity_bytes{job="c"}', values: 100x40}
      - {series: 'chunksched_certificate_expiry_timestamp_seconds{job="c"}', values: 5184000x40}
      - {series: 'chunksched_gateway_stale{job="c"}', values: 1 1 0x38}
      - {series: 'chunksched_gateway_requests_total{job="c",code="ok"}', values: 0+1000x40}
      - {series: 'chunksched_gateway_requests_total{job="c",code="range_gap"}', values: 0+500x40}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[40m])
        eval_time: 40m
        exp_samples: []

  - name: every condition at once
    interval: 1m
    input_series:
      - {series: 'chunksched_scheduler_leader{job="c",instance="s1"}', values: 1x400}
      - {series: 'chunksched_scheduler_ready{job="c",instance="s1"}', values: 1x400}
      - {series: 'chunksched_scheduler_ready{job="c",instance="s2"}', values: 1x400}
      - {series: 'chunksched_visible_chunks{job="c"}', values: 200000x400}
      - {series: 'chunksched_chunks_below_floor{job="c"}', values: 5000x400}
      - {series: 'chunksched_unavailable_chunks{job="c"}', values: 1x400}
      - {series: 'chunksched_mass_failure{job="c"}', values: 1x400}
      - {series: 'chunksched_watermark_age_seconds{job="c"}', values: 0+60x400}
      - {series: 'chunksched_oldest_change_seconds{job="c"}', values: 0+60x400}
      - {series: 'chunksched_used_bytes{job="c"}', values: 91x400}
      - {series: 'chunksched_capacity_bytes{job="c"}', values: 100x400}
      - {series: 'chunksched_paused{job="c",switch="deletions"}', values: 1x400}
      - {series: 'chunksched_paused{job="c",switch="rebalance"}', values: 0x400}
      - {series: 'chunksched_certificate_expiry_timestamp_seconds{job="c"}', values: 2505600x400}
      - {series: 'chunksched_gateway_stale{job="c"}', values: 1x400}
      - {series: 'chunksched_faulty_worker{job="c",worker="w"}', values: _x5 1x395}
      - {series: 'chunksched_origin_failing{job="c"}', values: 0x5 1x395}
      - {series: 'chunksched_archive_lag_seconds{job="c"}', values: 0x5 30+60x394}
      - {series: 'chunksched_wrong_objects{job="c"}', values: 0x5 1x395}
      - {series: 'chunksched_restoring{job="c"}', values: 0x5 1x395}
      - {series: 'chunksched_silent_gateway{job="c",gateway="g"}', values: _x5 1x395}
      - {series: 'chunksched_gateways{job="c"}', values: 1x5 0x395}
      - {series: 'chunksched_gateway_requests_total{job="c",code="ok"}', values: 0+1000x400}
      - {series: 'chunksched_gateway_requests_total{job="c",code="chunk_unavailable"}', values: 0+2x400}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="ChunkschedChunksUnavailable"}', value: 1}
          - {labels: '{alertname="ChunkschedMassFailure"}', value: 1}
      - expr: sum by (alertname) (ALERTS{alertstate="pending"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ChunkschedRepairStuck"}', value: 1}
          - {labels: '{alertname="ChunkschedPaused"}', value: 1}
      - expr: sum by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6h1m
        exp_samples:
          - {labels: '{alertname="ChunkschedChunksUnavailable"}', value: 1}
          - {labels: '{alertname="ChunkschedChunksBelowFloor"}', value: 1}
          - {labels: '{alertname="ChunkschedRepairStuck"}', value: 1}
          - {labels: '{alertname="ChunkschedMassFailure"}', value: 1}
          - {labels: '{alertname="ChunkschedSchedulerDown"}', value: 1}
          - {labels: '{alertname="ChunkschedWatermarkStalled"}', value: 1}
          - {labels: '{alertname="ChunkschedChangeDelayed"}', value: 1}
          - {labels: '{alertname="ChunkschedDiskFull"}', value: 1}
          - {labels: '{alertname="ChunkschedPaused"}', value: 1}
          - {labels: '{alertname="ChunkschedCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ChunkschedWorkerFaulty"}', value: 1}
          - {labels: '{alertname="ChunkschedArchiveLagging"}', value: 1}
          - {labels: '{alertname="ChunkschedOriginFailing"}', value: 1}
          - {labels: '{alertname="ChunkschedOriginObjectWrong"}', value: 1}
          - {labels: '{alertname="ChunkschedRecoveryWaiting"}', value: 1}
          - {labels: '{alertname="ChunkschedGatewaySilent"}', value: 1}
          - {labels: '{alertname="ChunkschedNoGateway"}', value: 1}
          - {labels: '{alertname="ChunkschedGatewayStale"}', value: 1}
          - {labels: '{alertname="ChunkschedQueriesFailing"}', value: 1}

  - name: a failover does not restart an alert's duration
    interval: 1m
    input_series:
      - {series: 'chunksched_visible_chunks{job="c",instance="s1"}', values: 100x9 stale}
      - {series: 'chunksched_chunks_below_floor{job="c",instance="s1"}', values: 5x9 stale}
      - {series: 'chunksched_visible_chunks{job="c",instance="s2"}', values: _x10 100x10}
      - {series: 'chunksched_chunks_below_floor{job="c",instance="s2"}', values: _x10 5x10}
    alert_rule_test:
      - alertname: ChunkschedChunksBelowFloor
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: c, severity: critical}
            exp_annotations:
              summary: 5% of the chunks are below their replica floor
              runbook: docs/operations.md#chunkschedchunksbelowfloor

  # Both gauges omit dead workers. A third of c dies at 10m, and its repair ends at 40m. All of d dies.
  - name: dead workers raise the disk alert only once their replicas fill the others
    interval: 1m
    input_series:
      - {series: 'chunksched_used_bytes{job="c"}', values: 189x9 126x29 189x20}
      - {series: 'chunksched_capacity_bytes{job="c"}', values: 300x9 200x50}
      - {series: 'chunksched_used_bytes{job="d"}', values: 189x9 0x50}
      - {series: 'chunksched_capacity_bytes{job="d"}', values: 300x9 0x50}
    alert_rule_test:
      - {alertname: ChunkschedDiskFull, eval_time: 39m, exp_alerts: []}
      - alertname: ChunkschedDiskFull
        eval_time: 56m
        exp_alerts:
          - exp_labels: {job: c, severity: warning}
            exp_annotations:
              summary: The workers that are not dead use 94.5% of their capacity
              runbook: docs/operations.md#chunkscheddiskfull

  - name: no leader, and then no scheduler
    interval: 1m
    input_series:
      - {series: 'chunksched_scheduler_leader{job="c",instance="s1"}', values: 0x5 stale}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples: [{labels: 'ALERTS{alertname="ChunkschedNoLeader",alertstate="firing",job="c",severity="critical"}', value: 1}]
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: [{labels: 'ALERTS{alertname="ChunkschedNoLeader",alertstate="firing",job="c",severity="critical"}', value: 1}]

  - name: one cluster of two vanishes
    interval: 1m
    input_series:
      - {series: 'chunksched_scheduler_leader{job="c"}', values: 1x20}
      - {series: 'chunksched_scheduler_leader{job="d"}', values: 1x5 stale}
    promql_expr_test:
      - expr: sum by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="ChunkschedNoLeader",job="d"}', value: 1}]

  - name: an evaluation without a leader keeps alerts firing, and a recovery ends them
    interval: 1m
    input_series:
      - {series: 'chunksched_scheduler_leader{job="c"}', values: 1x19 0 1x9}
      - {series: 'chunksched_visible_chunks{job="c"}', values: 100x19 stale 100x9}
      - {series: 'chunksched_chunks_below_floor{job="c"}', values: 5x19 stale 5x3 0x5}
      - {series: 'chunksched_faulty_worker{job="c",worker="w"}', values: 1x19 stale 1x3 stale}
    promql_expr_test:
      - expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[4m30s]))
        eval_time: 23m
        exp_samples:
          - {labels: '{alertname="ChunkschedChunksBelowFloor"}', value: 5}
          - {labels: '{alertname="ChunkschedWorkerFaulty"}', value: 5}
      - expr: ALERTS
        eval_time: 26m
        exp_samples: []

  - name: queries fail if no replica has an engine or the gateway is behind
    interval: 1m
    input_series:
      - {series: 'chunksched_gateway_requests_total{job="a",code="no_engine"}', values: 0+60x20}
      - {series: 'chunksched_gateway_requests_total{job="b",code="snapshot_behind"}', values: 0+60x20}
    promql_expr_test:
      - expr: sum by (job) (ALERTS{alertname="ChunkschedQueriesFailing",alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{job="a"}', value: 1}
          - {labels: '{job="b"}', value: 1}

  - name: queries fail if their clients give up, engines disagree or a root is unknown
    interval: 1m
    input_series:
      - {series: 'chunksched_gateway_requests_total{job="a",code="client_closed"}', values: 0+60x20}
      - {series: 'chunksched_gateway_abandoned_requests_total{job="a"}', values: 0+60x20}
      - {series: 'chunksched_gateway_requests_total{job="b",code="no_agreement"}', values: 0+60x20}
      - {series: 'chunksched_gateway_requests_total{job="c",code="root_unknown"}', values: 0+60x20}
      - {series: 'chunksched_gateway_requests_total{job="d",code="client_closed"}', values: 0+60x20}
      - {series: 'chunksched_gateway_abandoned_requests_total{job="d"}', values: 0x20}
    promql_expr_test:
      - expr: sum by (job) (ALERTS{alertname="ChunkschedQueriesFailing",alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{job="a"}', value: 1}
          - {labels: '{job="b"}', value: 1}
          - {labels: '{job="c"}', value: 1}

  - name: an earlier count of unavailable chunks is dropped once their availability is unknown
    interval: 1m
    input_series:
      - {series: 'chunksched_archive_lag_seconds{job="restarted"}', values: 30+60x30}
      - {series: 'chunksched_unavailable_chunks{job="restarted"}', values: 1x2 stale}
    promql_expr_test:
      - expr: sum by (alertname) (ALERTS{alertname=~"ChunkschedChunk.*",alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ChunkschedChunkAvailabilityUnknown"}', value: 1}

  - name: the count of unavailable chunks is omitted
    interval: 1m
    input_series:
      - {series: 'chunksched_archive_lag_seconds{job="restarted"}', values: 30+60x30}
      - {series: 'chunksched_unavailable_chunks{job="restarted"}', values: 0x2 stale}
      - {series: 'chunksched_archive_lag_seconds{job="counted"}', values: 30+60x30}
      - {series: 'chunksched_unavailable_chunks{job="counted"}', values: 0x30}
      - {series: 'chunksched_archive_lag_seconds{job="new-leader"}', values: 0x30}
    promql_expr_test:
      - expr: sum by (job) (ALERTS{alertname="ChunkschedChunkAvailabilityUnknown",alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{job="restarted"}', value: 1}
