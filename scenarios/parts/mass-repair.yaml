# Rewrites while 500 workers repair the loss of 50.
name: mass-repair
duration: 28m
settle: 15m
network_latency: 40ms
gateways: 4
workers:
  - {name: standard, count: 500, capacity: 200GB, download_budget: 50GB/h, operators: 100}
datasets:
  - {name: history, chunks: 50000, chunk_size: 500MB}
churn: {joins: 12/h, crashes: 10/h, drains: 2/h, restarts: 5/h}
corrections: {rate: 200/h}
events:
  - {at: 1m, action: crash_workers, count: 50}
