# Rewrites while the leader crashes every minute.
name: failovers
duration: 15m
settle: 5m
network_latency: 40ms
gateways: 4
workers:
  - {name: standard, count: 500, capacity: 200GB, download_budget: 50GB/h, operators: 100}
datasets:
  - {name: history, chunks: 50000, chunk_size: 500MB}
churn: {joins: 12/h, crashes: 10/h, drains: 2/h, restarts: 5/h}
corrections: {rate: 400/h}
events:
  - {at: 1m, action: crash_schedulers, target: leader, duration: 30s, every: 1m, times: 14}
