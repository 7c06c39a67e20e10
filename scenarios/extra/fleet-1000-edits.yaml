# fleet-1000.yaml, when each correction changes 1% of its chunk.
name: fleet-1000-edits
seed: 7
warmup: 20s
duration: 6m
settle: 2m
config: {cycle: 200ms, grace_window: 30s, heartbeat_interval: 1s, repair_delay: 12s, max_query_duration: 60s}
schedulers: 3
gateways: 16
workers:
  - {name: standard, count: 960, capacity: 16MB, download_budget: 1GB/h, operators: 200}
datasets:
  - {name: history, chunks: 3600, chunk_size: 1MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0, long_fraction: 0.00002, long_chunks: 20, long_duration: 45s}
churn: {joins: 240/h, crashes: 190/h, drains: 50/h, restarts: 100/h, restart_downtime: 6s}
corrections: {rate: 5000/h, changed_fraction: 0.01}
appends: {rate: 300/h}
events:
  - {at: 5s, action: lag_workers, count: 10, delay: 2s, duration: 5m50s}
  - {at: 5s, action: lag_gateways, count: 1, delay: 600ms, duration: 5m50s}
  - {at: 2m, action: crash_workers, count: 10}
  - {at: 3m, action: pause_workers, count: 10, duration: 8s}
  - {at: 4m, action: crash_schedulers, target: leader, duration: 30s}
