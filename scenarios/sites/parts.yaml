# 6 corrections that change every byte, on a fleet that is large enough for parts.
# For a cluster on separate hosts or in namespaces (docs/performance-sites.md), and for sim.
name: sites-parts
seed: 34
warmup: 5s
duration: 90s
settle: 60s
network_latency: 1ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  - {name: standard, count: 150, capacity: 20GB, download_budget: 50GB/h}
datasets:
  - {name: parts, chunks: 4, chunk_size: 500MB, replicas: 3}
queries: {rate: 100/s, zipf: 1.0}
events:
  - {at: 0s, action: correct_chunks, count: 1, every: 15s, times: 6}
