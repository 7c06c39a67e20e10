# One of ten operators, with 200 workers and 30 TB, disappears. Corrections go on.
name: operator-loss
seed: 23
warmup: 10m
duration: 2h
settle: 1h
network_latency: 40ms
gateways: 30
workers:
  - {name: standard, count: 2000, capacity: 200GB, download_budget: 50GB/h, operators: 10, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 200000, chunk_size: 500MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0}
corrections: {rate: 500/h}
events:
  - {at: 10m, action: crash_workers, operators: 1}
