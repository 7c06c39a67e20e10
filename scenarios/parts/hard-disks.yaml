# Edits on disks that build at 40 MB/s.
name: hard-disks
duration: 25m
settle: 10m
network_latency: 40ms
gateways: 4
workers:
  - {name: standard, count: 500, capacity: 200GB, download_budget: 50GB/h, operators: 100, disk_rate: 40MB/s}
datasets:
  - {name: history, chunks: 50000, chunk_size: 500MB}
churn: {joins: 12/h, crashes: 10/h, drains: 2/h, restarts: 5/h}
corrections: {rate: 200/h, changed_fraction: 0.01}
