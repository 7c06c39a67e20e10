# Twice Fathom's churn: 100 departures an hour.
name: high-churn
seed: 22
warmup: 10m
duration: 10h
settle: 1h
network_latency: 40ms
gateways: 30
workers:
  - {name: standard, count: 2000, capacity: 200GB, download_budget: 50GB/h, operators: 400, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 200000, chunk_size: 500MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0}
churn: {joins: 100/h, crashes: 80/h, drains: 20/h}
corrections: {rate: 500/h}
