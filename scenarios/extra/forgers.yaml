# A tenth of the workers forge their answers, under load, corrections and repairs. Another tenth follows them.
name: forgers
seed: 13
warmup: 5s
duration: 70s
settle: 30s
config: {cycle: 200ms, grace_window: 10s, heartbeat_interval: 1s, repair_delay: 8s, max_query_duration: 15s}
gateways: 4
workers:
  - {name: standard, count: 180, capacity: 24MB, download_budget: 4GB/h, operators: 60}
datasets:
  - {name: history, chunks: 600, chunk_size: 1MB, replicas: 3}
queries: {rate: 8000/s, uncached_fraction: 0.9, zipf: 1.0, long_fraction: 0.0002, long_chunks: 10, long_duration: 5s}
churn: {joins: 200/h, crashes: 200/h}
corrections: {rate: 2/s, zipf: 0.5, changed_fraction: 0.01}
events:
  - {at: 0s, action: forge_answers, count: 18, duration: 30s, every: 40s, times: 2}
