# A publisher catches up with 1,000 appends, 8 minutes after a fifth of the workers was lost.
# The remaining budgets need 270 s for the appends, and 3,090 s for them and the repairs.
name: backlog-during-repair
seed: 1
duration: 80m
settle: 1m
network_latency: 5ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 45, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 35, round_trip: {asia: 220ms}}
  - {name: asia, share: 20}
gateways: 12
workers:
  - {name: standard, count: 500, capacity: 200GB, download_budget: 50GB/h, operators: 100, query_capacity: 400/s}
datasets:
  - {name: history, chunks: 50000, chunk_size: 500MB, replicas: 3}
queries: {rate: 1000/s, zipf: 0}
events:
  - {at: 2m, action: crash_workers, count: 100}
  - {at: 10m, action: append_chunks, count: 1000}
