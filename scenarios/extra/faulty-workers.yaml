# The fleet and the queries of fleet-1000.yaml, with 5% of the workers paused. Their repair falls within the run.
name: faulty-workers
seed: 52
warmup: 10s
duration: 28s
settle: 1s
config: {cycle: 200ms, grace_window: 30s, heartbeat_interval: 1s, repair_delay: 12s, max_query_duration: 60s}
gateways: 16
workers:
  - {name: standard, count: 912, capacity: 16MB, download_budget: 1GB/h, operators: 190}
  - {name: faulty, count: 48, capacity: 16MB, download_budget: 1GB/h, operators: 10}
datasets:
  - {name: history, chunks: 3600, chunk_size: 1MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0}
events: [{at: 3s, class: faulty, count: 48, action: pause_workers, duration: 20s}]
