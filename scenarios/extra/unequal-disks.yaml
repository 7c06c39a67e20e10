# An import into a small fleet in which one worker has ten times the capacity of the others.
name: unequal-disks
duration: 1m
settle: 2m
workers:
  - {name: small, count: 5, capacity: 20MB, download_budget: 50MB/s}
  - {name: large, count: 1, capacity: 200MB, download_budget: 50MB/s}
datasets:
  - {name: history, chunks: 0, chunk_size: 100kB}
events:
  - {at: 10s, action: append_chunks, count: 40}
