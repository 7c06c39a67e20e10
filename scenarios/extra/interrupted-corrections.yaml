# The faults and settings of fleet-1000.yaml on a smaller fleet, so that many corrections meet a fault.
name: interrupted-corrections
seed: 21
warmup: 2s
duration: 100s
settle: 15s
config: {cycle: 200ms, grace_window: 30s, heartbeat_interval: 1s, repair_delay: 12s, max_query_duration: 60s}
gateways: 3
workers:
  - {name: standard, count: 200, capacity: 1600kB, download_budget: 100MB/h, operators: 50}
datasets:
  - {name: history, chunks: 500, chunk_size: 100kB, replicas: 3}
queries: {rate: 300/s, zipf: 1.0}
churn: {joins: 240/h, crashes: 190/h, drains: 50/h, restarts: 100/h, restart_downtime: 6s}
corrections: {rate: 3/s}
events:
  - {at: 5s, action: lag_workers, count: 10, delay: 2s, duration: 94s}
  - {at: 25s, action: crash_workers, count: 5, select: downloading}
  - {at: 55s, action: pause_workers, count: 5, duration: 8s, select: downloading}
  - {at: 75s, action: crash_schedulers, target: leader, duration: 15s}
