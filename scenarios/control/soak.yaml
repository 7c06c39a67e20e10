# For bench-control: fathom.yaml with its churn, budgets and retention 20 times faster.
# It has no appends, so that the catalog keeps its size.
name: soak
seed: 1
duration: 45m
config: {cycle: 250ms, grace_window: 30s, heartbeat_interval: 2s, repair_delay: 12s, max_query_duration: 90s}
schedulers: 3
gateways: 300
workers:
  - {name: standard, count: 2000, capacity: 200GB, download_budget: 1000GB/h, operators: 400}
datasets:
  - {name: history, chunks: 200000, chunk_size: 500MB, replicas: 3}
churn: {joins: 1000/h, crashes: 800/h, drains: 200/h, restarts: 400/h, restart_downtime: 3s}
corrections: {rate: 10000/h}
