# The scenario of the demo command. One chunk takes 0.5 s to download.
name: demo
seed: 1
duration: 12s
settle: 5s
config: {cycle: 100ms, grace_window: 3s, heartbeat_interval: 250ms, repair_delay: 2s, max_query_duration: 5s}
schedulers: 3
gateways: 2
workers:
  - {name: standard, count: 8, capacity: 16MB, download_budget: 1MB/s}
datasets:
  - {name: history, chunks: 16, chunk_size: 500kB, replicas: 3}
queries: {rate: 200/s, zipf: 1.0, long_fraction: 0.01, long_chunks: 8, long_duration: 2s}
corrections: {rate: 1/s, zipf: 0.5}
followers: {count: 2, newest: 16}
events:
  - {at: 3s, action: crash_workers, count: 1, select: hottest}
  - {at: 7s, action: crash_schedulers, target: leader, duration: 3s}
