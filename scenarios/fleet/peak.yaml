# For fullsize on separate hosts, with the default settings: see docs/bench.md.
name: fleet-peak
seed: 61
duration: 10m
settle: 15s
gateways: 20
workers:
  - {name: standard, count: 1000, capacity: 100MB, download_budget: 50GB/h, operators: 20}
datasets:
  - {name: history, chunks: 5000, chunk_size: 200kB, replicas: 3}
queries: {rate: 125000/s, zipf: 1.0}
# Popular chunks are corrected more often, so that many answers depend on their snapshot.
corrections: {rate: 5000/h, zipf: 0.5}
