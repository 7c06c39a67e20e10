# The hot set moves every 20 minutes, and corrections favour the hottest chunks.
name: moving-hot-set
seed: 26
warmup: 10m
duration: 2h
settle: 1h
network_latency: 40ms
gateways: 30
workers:
  - {name: standard, count: 2000, capacity: 200GB, download_budget: 50GB/h, operators: 400, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 200000, chunk_size: 500MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0}
corrections: {rate: 500/h, zipf: 1.0}
events:
  - {at: 10m, action: shift_popularity, every: 20m, times: 5}
