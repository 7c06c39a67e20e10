# Real processes: the actions and keys that chaos.yaml does not use. One chunk takes at most 1 s.
name: remaining-faults
seed: 1
warmup: 3s
duration: 80s
settle: 25s
config: {cycle: 100ms, grace_window: 6s, heartbeat_interval: 300ms, repair_delay: 4s, max_query_duration: 10s}
schedulers: 3
gateways: 3
workers:
  - {name: small, count: 20, capacity: 30MB, download_budget: 1MB/s, operators: 10, query_capacity: 200/s}
  - {name: large, count: 6, capacity: 60MB, download_budget: 3MB/s, operators: 6}
datasets:
  - {name: triple, chunks: 60, chunk_size: 1MB, chunk_size_sigma: 0.3, replicas: 3}
  - {name: double, chunks: 40, chunk_size: 500kB, replicas: 2}
  - {name: single, chunks: 30, chunk_size: 250kB, replicas: 1}
queries: {rate: 500/s, uncached_fraction: 0.9, response_size: 8KiB, timeout: 8s, zipf: 1.1, newest_first: true, long_fraction: 0.002, long_chunks: 8, long_duration: 6s}
corrections: {rate: 1/s, zipf: 0.7}
events:
  - {at: 2s, action: lag_workers, count: 5, delay: 3s, duration: 15s, class: small}
  - {at: 4s, action: correct_chunks, count: 8, dataset: triple, atomic: true}
  - {at: 5s, action: lag_gateways, count: 1, delay: 4s, duration: 20s}
  - {at: 10s, action: pause_workers, count: 2, select: hottest, duration: 2s, every: 8s, times: 3}
  - {at: 12s, action: append_chunks, count: 6, dataset: double}
  - {at: 20s, action: correct_chunks, count: 10, dataset: single}
  - {at: 21s, action: partition_workers, count: 8, from: origin, duration: 10s}
  - {at: 24s, action: join_workers, count: 2, class: large}
  - {at: 30s, action: set_query_rate, rate: 1500/s}
  - {at: 34s, action: shift_popularity, every: 6s, times: 2}
  - {at: 36s, action: lag_gateways, count: 1, delay: 9s, duration: 20s}
  - {at: 38s, action: correct_chunks, count: 4, dataset: double, atomic: true, every: 5s, times: 3}
  - {at: 46s, action: set_query_rate, rate: 500/s}
  - {at: 48s, action: partition_workers, count: 3, from: all, select: hottest, duration: 8s}
  - {at: 52s, action: repartition_chunks, count: 3, into: 5, dataset: single}
  - {at: 58s, action: pause_workers, operators: 1, duration: 7s}
  - {at: 60s, action: pause_schedulers, target: follower, duration: 3s}
  - {at: 65s, action: partition_schedulers, target: all, duration: 3s}
  - {at: 68s, action: drain_workers, count: 2, class: small}
  - {at: 72s, action: crash_workers, count: 2, select: hottest, duration: 2s, disk: intact}
  - {at: 74s, action: append_chunks, count: 4, dataset: single}
