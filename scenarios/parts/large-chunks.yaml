# Rewrites of 8 GB, whose 64 parts take nine cycles each.
name: large-chunks
duration: 3h
settle: 30m
network_latency: 40ms
gateways: 4
workers:
  - {name: standard, count: 500, capacity: 200GB, download_budget: 50GB/h, operators: 100}
datasets:
  - {name: history, chunks: 3000, chunk_size: 8GB}
churn: {joins: 12/h, crashes: 10/h, drains: 2/h, restarts: 5/h}
corrections: {rate: 12/h}
