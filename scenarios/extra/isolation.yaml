# Each half of the fleet is isolated in turn, at default settings. The second isolation takes every replica of about 130 chunks.
name: isolation
warmup: 3s
duration: 65s
settle: 5s
gateways: 3
workers:
  - {name: east, count: 12, capacity: 200MB, download_budget: 1MB/s}
  - {name: west, count: 12, capacity: 200MB, download_budget: 1MB/s}
datasets:
  - {name: history, chunks: 300, chunk_size: 250kB}
queries: {rate: 500/s, zipf: 1.0}
corrections: {rate: 5/s}
events:
  - {at: 5s, action: partition_workers, class: east, count: 12, from: all, duration: 25s}
  - {at: 38s, action: partition_workers, class: west, count: 12, from: all, duration: 25s}
