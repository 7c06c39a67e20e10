# For sim: atomic edits and their reverts on disks that are 86% full, while disks break.
seed: 8101
duration: 3h
gateways: 6
workers:
  - {name: large, count: 30, capacity: 200GB, download_budget: 50GB/h, operators: 10}
  - {name: slow, count: 30, capacity: 40GB, download_budget: 8GB/h, disk_rate: 20MB/s, operators: 10}
datasets:
  - {name: history, chunks: 4100, chunk_size: 500MB, chunk_size_sigma: 0.6}
queries: {rate: 2000/s, zipf: 1.1, long_fraction: 0.001}
churn: {restarts: 20/h}
corrections: {rate: 60/h, zipf: 1.5, changed_fraction: 0.002}
events:
  - {at: 10m, every: 50m, times: 3, action: correct_chunks, count: 120, atomic: true, changed_fraction: 0.01}
  - {at: 10m2s, every: 50m, times: 3, action: break_disks, count: 4, select: downloading, duration: 30m, mode: hang}
  - {at: 30m, every: 50m, times: 3, action: revert_change}
  - {at: 30m, every: 50m, times: 3, action: break_disks, count: 2, duration: 10m, mode: read_only}
