# For bench. The hottest chunk gets about 175 reads/s, and its floor of replicas can serve 120.
# One chunk takes 3.6 s to transfer. Corrections mostly hit the hottest chunks.
name: hot-chunks
seed: 31
warmup: 20s
duration: 100s
settle: 10s
config: {cycle: 200ms, grace_window: 10s, heartbeat_interval: 1s, repair_delay: 12s, max_query_duration: 10s}
gateways: 2
workers:
  - {name: standard, count: 120, capacity: 24MB, download_budget: 1GB/h, query_capacity: 40/s}
datasets:
  - {name: history, chunks: 160, chunk_size: 1MB, replicas: 3}
queries: {rate: 1000/s, zipf: 1.0}
corrections: {rate: 6/m, zipf: 3}
events:
  - {at: 10s, action: shift_popularity, every: 30s, times: 3}
