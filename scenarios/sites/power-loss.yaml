# Corrections in parts and small ones, so that every power loss finds copies and acknowledgements of the last second.
# The run is shorter than the retention, so every copy that was listed must still exist.
# For a cluster on separate hosts, whose faults are injected from outside (docs/performance-sites.md).
name: sites-power-loss
seed: 35
warmup: 5s
duration: 7m
settle: 60s
network_latency: 1ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  - {name: standard, count: 150, capacity: 20GB, download_budget: 50GB/h, operators: 15}
datasets:
  - {name: large, chunks: 20, chunk_size: 64MB, replicas: 3}
  - {name: small, chunks: 600, chunk_size: 250kB, replicas: 3}
queries: {rate: 600/s, zipf: 0.5}
events:
  - {at: 0s, action: correct_chunks, dataset: large, count: 1, every: 4s, times: 105}
  - {at: 0s, action: correct_chunks, dataset: small, count: 1, every: 250ms, times: 1680}
