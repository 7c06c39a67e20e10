# fleet-1000.yaml with the unequal workers and chunks of mixed-volunteers.yaml, and some slow workers.
name: fleet-1000-unequal
seed: 7
warmup: 20s
duration: 6m
settle: 2m
config: {cycle: 200ms, grace_window: 30s, heartbeat_interval: 1s, repair_delay: 12s, max_query_duration: 60s}
schedulers: 3
gateways: 16
workers:
  - {name: small, count: 528, capacity: 10400kB, download_budget: 400MB/h, operators: 144}
  - {name: standard, count: 360, capacity: 19200kB, download_budget: 1200MB/h, operators: 72}
  - {name: large, count: 72, capacity: 41600kB, download_budget: 4400MB/h, operators: 15}
datasets:
  - {name: history, chunks: 3600, chunk_size: 1MB, chunk_size_sigma: 0.45, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0, long_fraction: 0.00002, long_chunks: 20, long_duration: 45s}
churn: {joins: 240/h, crashes: 190/h, drains: 50/h, restarts: 100/h, restart_downtime: 6s}
corrections: {rate: 5000/h}
appends: {rate: 300/h}
events:
  - {at: 5s, action: lag_workers, count: 10, delay: 2s, duration: 5m50s}
  - {at: 5s, action: lag_gateways, count: 1, delay: 600ms, duration: 5m50s}
  - {at: 2m, action: crash_workers, count: 10}
  - {at: 3m, action: pause_workers, count: 10, duration: 8s}
  - {at: 4m, action: crash_schedulers, target: leader, duration: 30s}
  - {at: 30s, action: slow_workers, count: 10, factor: 0.2, duration: 1m}
