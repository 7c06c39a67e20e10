# 30 rewrites in 13 parts each, with budgets low enough for one machine that emulates the delays.
# For a cluster whose workers have these limits (docs/performance-sites.md), and for sim.
name: sites-parts
seed: 34
warmup: 5s
duration: 3m
settle: 30s
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  - {name: standard, count: 120, capacity: 200MB, download_budget: 1MB/s, link_rate: 125MB/s}
datasets:
  - {name: parts, chunks: 40, chunk_size: 12MB, replicas: 3}
queries: {rate: 100/s, zipf: 1.0}
events:
  - {at: 0s, action: correct_chunks, count: 1, every: 6s, times: 30}
