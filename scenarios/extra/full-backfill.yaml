# Disks 95% full take a backfill of 1.5% of their capacity, while workers crash and chunks are corrected.
name: full-backfill
seed: 24
warmup: 10m
duration: 3h
settle: 1h
network_latency: 40ms
gateways: 30
workers:
  - {name: standard, count: 2000, capacity: 200GB, download_budget: 50GB/h, operators: 400, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 253300, chunk_size: 500MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0}
churn: {joins: 10/h, crashes: 10/h}
corrections: {rate: 500/h}
events:
  - {at: 10m, action: append_chunks, count: 4000, dataset: history}
