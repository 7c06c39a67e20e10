# One change corrects 20,000 chunks (30 TB of replicas) amid ordinary churn and corrections.
name: atomic-correction
seed: 25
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
churn: {joins: 50/h, crashes: 40/h, drains: 10/h}
corrections: {rate: 500/h}
events:
  - {at: 20m, action: correct_chunks, count: 20000, dataset: history, atomic: true}
