# Rewrites while one change replaces 8% of the chunks.
name: large-change
duration: 18m
settle: 10m
network_latency: 40ms
gateways: 4
workers:
  - {name: standard, count: 500, capacity: 200GB, download_budget: 50GB/h, operators: 100}
datasets:
  - {name: history, chunks: 50000, chunk_size: 500MB}
churn: {joins: 12/h, crashes: 10/h, drains: 2/h, restarts: 5/h}
corrections: {rate: 200/h}
events:
  - {at: 1m, action: correct_chunks, count: 4000, atomic: true}
