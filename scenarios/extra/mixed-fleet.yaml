# Disks from 50 GB to 1 TB and budgets from 10 to 200 GB/h, with uneven chunks, under churn.
name: mixed-fleet
seed: 21
warmup: 10m
duration: 10h
settle: 1h
network_latency: 40ms
gateways: 30
workers:
  - {name: laptop, count: 600, capacity: 50GB, download_budget: 20GB/h, operators: 300, query_capacity: 200/s}
  - {name: standard, count: 800, capacity: 200GB, download_budget: 50GB/h, operators: 300, query_capacity: 400/s}
  - {name: slow-archive, count: 100, capacity: 500GB, download_budget: 10GB/h, operators: 50, query_capacity: 400/s}
  - {name: server, count: 150, capacity: 1TB, download_budget: 200GB/h, operators: 30, query_capacity: 2000/s}
datasets:
  - {name: history, chunks: 180000, chunk_size: 500MB, chunk_size_sigma: 0.4, replicas: 3}
  - {name: index, chunks: 20000, chunk_size: 50MB, chunk_size_sigma: 1, replicas: 2}
queries: {rate: 40000/s, zipf: 0.9}
churn: {joins: 40/h, crashes: 30/h, drains: 10/h, restarts: 20/h, restart_downtime: 1m}
corrections: {rate: 500/h}
appends: {rate: 100/h}
