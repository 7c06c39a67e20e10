# For sim: origin_budget admits two workers at a time, and two of forty have almost no bandwidth.
seed: 8201
duration: 6h
config: {origin_budget: 100GB/h}
workers:
  - {count: 40, capacity: 200GB, download_budget: 50GB/h}
datasets:
  - {name: history, chunks: 3000, chunk_size: 500MB}
queries: {rate: 50/s}
corrections: {rate: 20/h}
events:
  - {at: 5m, action: slow_workers, count: 2, duration: 350m, factor: 0.001}
