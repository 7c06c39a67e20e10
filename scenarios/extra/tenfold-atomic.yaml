# One atomic correction of 20,000 chunks in the tenfold fleet, while a worker leaves every 3.6 s.
name: tenfold-atomic
seed: 26
warmup: 1m
duration: 30m
settle: 5m
config: {cycle: 1s, heartbeat_interval: 5s}
network_latency: 40ms
gateways: 1000
workers:
  - {name: standard, count: 20000, capacity: 200GB, download_budget: 50GB/h, operators: 4000, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 5000000, chunk_size: 200MB, chunk_size_sigma: 0.4, replicas: 3}
queries: {rate: 400000/s, zipf: 0.8}
churn: {joins: 1000/h, crashes: 800/h, drains: 200/h, restarts: 300/h, restart_downtime: 1m}
corrections: {rate: 5000/h}
events:
  - {at: 10m, action: correct_chunks, count: 20000, dataset: history, atomic: true}
