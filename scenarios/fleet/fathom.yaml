# Fathom's node and chunk counts, for fullsize on separate hosts. Most chunks are scaled down; the rewritten and edited ones are not.
# The faults come before the higher rates, so that no overload spoils them.
name: fleet-fathom
seed: 71
warmup: 30s
duration: 15m
settle: 30s
network_latency: 15ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 1, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 1, round_trip: {asia: 220ms}}
  - {name: asia, share: 1}
providers: [{name: failing, share: 1}, {name: second, share: 3}, {name: third, share: 3}, {name: fourth, share: 3}]
gateways: 300
workers:
  - {name: standard, count: 2016, capacity: 20GB, download_budget: 50GB/h, operators: 252}
datasets:
  - {name: history, chunks: 200000, chunk_size: 32kB, replicas: 3}
  - {name: rewritten, chunks: 8, chunk_size: 500MB, replicas: 3}
  - {name: edited, chunks: 6, chunk_size: 500MB, replicas: 3}
queries: {rate: 40000/s, zipf: 1.0}
corrections: {rate: 1/s, dataset: history}
events:
  - {at: 5s, action: correct_chunks, dataset: rewritten, count: 1, every: 20s, times: 44}
  - {at: 15s, action: correct_chunks, dataset: edited, count: 1, changed_fraction: 0.0000256, every: 40s, times: 22}
  - {at: 4m, action: pause_workers, provider: failing, duration: 4m}
  - {at: 4m, action: pause_schedulers, target: leader, duration: 4m}
  - {at: 11m, action: set_query_rate, rate: 80000/s}
  - {at: 13m, action: set_query_rate, rate: 125000/s}
