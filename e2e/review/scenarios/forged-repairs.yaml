# For bench: repairs, drains and reverts while peers forge and the origin is down.
seed: 8104
warmup: 3s
duration: 70s
settle: 30s
gateways: 2
config: {cycle: 200ms, heartbeat_interval: 1s, repair_delay: 6s, grace_window: 5s, max_query_duration: 8s}
workers:
  - {count: 14, capacity: 80MB, download_budget: 4MB/s, operators: 7}
datasets:
  - {name: history, chunks: 150, chunk_size: 1MB, chunk_size_sigma: 0.7}
queries: {rate: 300/s, zipf: 1.0, long_fraction: 0.01, long_chunks: 10}
corrections: {rate: 2/s, zipf: 1.5, changed_fraction: 0.03}
events:
  - {at: 3s, every: 22s, times: 3, action: forge_answers, count: 2, duration: 15s}
  - {at: 4s, action: crash_workers, count: 1}
  - {at: 8s, action: origin_outage, duration: 12s}
  - {at: 24s, action: drain_workers, count: 1}
  - {at: 26s, action: correct_chunks, count: 30, atomic: true, changed_fraction: 0.05}
  - {at: 27s, action: crash_schedulers, target: leader, duration: 5s, disk: empty}
  - {at: 36s, action: revert_change}
  - {at: 37s, action: crash_workers, count: 1, duration: 3s, disk: old, disk_age: 15s}
  - {at: 45s, action: deny_origin, count: 4, duration: 20s}
  - {at: 50s, action: repartition_chunks, count: 6, into: 2}
