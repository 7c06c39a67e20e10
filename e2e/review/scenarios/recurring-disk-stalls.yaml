# For sim: the minimum of three operators, whose disks stall briefly twice an hour, as under a backup job.
seed: 8103
duration: 12h
workers:
  - {count: 3, capacity: 200GB, download_budget: 50GB/h}
datasets:
  - {name: history, chunks: 100, chunk_size: 500MB}
queries: {rate: 50/s}
corrections: {rate: 20/h, changed_fraction: 0.01}
events:
  - {at: 5m, every: 30m, times: 20, action: break_disks, count: 1, duration: 80s, mode: hang}
