# The appends of `testbed append`, for sim: 50 kB each, one at a time, on an idle cluster.
name: sites-appends
seed: 1
warmup: 1m
duration: 2m
settle: 10s
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  - {name: standard, count: 30, capacity: 4GB, download_budget: 50GB/h}
datasets:
  - {name: head, chunks: 1, chunk_size: 50kB, replicas: 3}
events:
  - {at: 0s, action: append_chunks, count: 1, every: 3141ms, times: 38}
