# 30 corrections that change every byte.
# For a cluster on separate hosts (docs/performance-sites.md), and for sim.
name: sites-rewrites
seed: 32
warmup: 10s
duration: 3m
settle: 45s
network_latency: 1ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  - {name: standard, count: 36, capacity: 20GB, download_budget: 50GB/h}
datasets:
  - {name: rewrites, chunks: 24, chunk_size: 500MB, replicas: 3}
queries: {rate: 400/s, zipf: 1.0}
events:
  - {at: 0s, action: correct_chunks, count: 1, every: 6s, times: 30}
