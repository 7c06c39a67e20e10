# For sim: one operator of four is always faulty, in three sites.
seed: 8102
duration: 4h
gateways: 3
network_latency: 2ms
sites:
  - {name: east, share: 0.5, round_trip: {west: 90ms, south: 240ms}}
  - {name: west, share: 0.25, round_trip: {south: 170ms}}
  - {name: south, share: 0.25}
workers:
  - {count: 16, capacity: 200GB, download_budget: 50GB/h, operators: 4}
datasets:
  - {name: history, chunks: 600, chunk_size: 500MB}
queries: {rate: 500/s, zipf: 0.8}
corrections: {rate: 60/h, changed_fraction: 0.02}
appends: {rate: 10/h}
events:
  - {at: 5m, every: 20m, times: 11, action: forge_answers, operators: 1, duration: 2m}
  - {at: 10m, every: 20m, times: 11, action: break_disks, operators: 1, duration: 1m, mode: io_error}
  - {at: 15m, every: 20m, times: 11, action: deny_origin, operators: 1, duration: 4m}
  - {at: 1m, every: 7m, times: 30, action: hang_scheduler_disks, target: leader, duration: 2m}
  - {at: 80m, action: partition_site, site: south, duration: 4m}
