# For bench-control: a small catalog under extreme churn, so that a leak is large beside
# the state, and the log is compacted about once a minute.
name: turnover
seed: 1
duration: 10m
config: {cycle: 20ms, grace_window: 3s, heartbeat_interval: 500ms, repair_delay: 2s, max_query_duration: 3s}
schedulers: 3
gateways: 5
workers:
  - {name: standard, count: 200, capacity: 40GB, download_budget: 10GB/s, operators: 40}
datasets:
  - {name: history, chunks: 3000, chunk_size: 500MB, replicas: 3}
churn: {joins: 125/m, crashes: 100/m, drains: 25/m, restarts: 50/m, restart_downtime: 500ms}
corrections: {rate: 60/s}
