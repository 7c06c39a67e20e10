# An import into five workers, after a sixth has registered and then become unreachable.
name: unreachable-joiner
duration: 3m
settle: 2m
workers:
  - {name: member, count: 5, capacity: 200MB, download_budget: 50MB/s}
  - {name: joiner, count: 0, capacity: 200MB, download_budget: 50MB/s}
datasets:
  - {name: history, chunks: 0, chunk_size: 100kB}
events:
  - {at: 0s, action: join_workers, class: joiner, count: 1}
  - {at: 3s, action: partition_workers, class: joiner, count: 1, from: all, duration: 5m}
  - {at: 12s, action: append_chunks, count: 200}
