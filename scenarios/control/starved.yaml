# For bench-control with schedulers that are short of CPU time: tenfold.yaml with a smaller catalog and fewer gateways.
name: starved
seed: 5
warmup: 5m
duration: 1h
settle: 45m
config: {cycle: 1s, heartbeat_interval: 5s}
schedulers: 3
gateways: 300
workers:
  - {name: standard, count: 20000, capacity: 200GB, download_budget: 50GB/h, operators: 4000, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 500000, chunk_size: 200MB, chunk_size_sigma: 0.4, replicas: 3}
queries: {rate: 400000/s, zipf: 0.8}
churn: {joins: 500/h, crashes: 400/h, drains: 100/h}
corrections: {rate: 5000/h}
events:
  - {at: 30m, action: crash_schedulers, target: leader, duration: 5m}
