# The fleet of the run on separate machines: three sites, each with room for a replica of every chunk.
# The background corrections are rewrites (rewrite_seconds); the events are 30 edits of about 100 rows (burst_seconds).
name: three-sites-36
seed: 25
warmup: 1m
duration: 30m
settle: 3m
network_latency: 1ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  - {name: standard, count: 36, capacity: 10GB, download_budget: 50GB/h}
datasets:
  - {name: history, chunks: 48, chunk_size: 500MB, replicas: 3}
queries: {rate: 400/s, zipf: 1.0}
corrections: {rate: 80/h}
events:
  - {at: 30s, action: correct_chunks, count: 1, changed_fraction: 0.00005, every: 1m, times: 30}
