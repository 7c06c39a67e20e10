# 30 edits of 100 rows, each undone once it is served.
# For a cluster on separate hosts (docs/performance-sites.md), and for sim.
name: sites-edits
seed: 31
warmup: 10s
duration: 5m
settle: 10s
network_latency: 1ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
gateways: 3
workers:
  # Only sim uses the disk rates: those of a build from a patch, and of a direct read. Set your hosts' own.
  - {name: standard, count: 33, capacity: 20GB, download_budget: 50GB/h, disk_rate: 450MB/s, disk_read_rate: 2GB/s}
  - {name: slow, count: 3, capacity: 20GB, download_budget: 50GB/h, disk_rate: 225MB/s, disk_read_rate: 1GB/s}
datasets:
  - {name: edits, chunks: 24, chunk_size: 500MB, replicas: 3}
queries: {rate: 400/s, zipf: 1.0}
# On disks of 150 MB/s, use an interval of 15s, or each edit waits for the previous revert.
events:
  - {at: 0s, action: correct_chunks, count: 1, atomic: true, changed_fraction: 0.0000256, every: 10s, times: 30}
  - {at: 9500ms, action: revert_change, every: 10s, times: 30}
