# One hour of Fathom's fleet, of which half accepts no connection, while relays crash.
name: fathom-nat
seed: 1
warmup: 2m
duration: 1h
settle: 10m
config: {cycle: 1s, grace_window: 10m, heartbeat_interval: 2s, repair_delay: 2m, max_query_duration: 30m}
network_latency: 40ms
gateways: 300
workers:
  - {name: public, count: 1000, capacity: 200GB, download_budget: 50GB/h, operators: 400, query_capacity: 400/s}
  - {name: home, count: 1000, capacity: 200GB, download_budget: 50GB/h, operators: 400, query_capacity: 400/s, behind_nat: true}
datasets:
  - {name: history, chunks: 200000, chunk_size: 500MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0, long_fraction: 0.0001, long_chunks: 50, long_duration: 5m}
churn: {joins: 50/h, crashes: 40/h, drains: 10/h, restarts: 20/h, restart_downtime: 1m}
corrections: {rate: 500/h}
appends: {rate: 100/h}
events:
  - {at: 1m, action: lag_workers, count: 20, delay: 10s, duration: 55m}
  - {at: 5m, action: crash_gateways, count: 30, duration: 2m, every: 10m, times: 6}
  - {at: 30m, action: crash_schedulers, target: leader, duration: 5m}
