# The growth target, for sim: 3,000 unequal workers on three continents hold 6.5 million chunks and 45 million replicas, 62% full.
# At the peak of 125,000 queries/s, one provider with 30% of the workers fails, together with the leader.
# Half of the 5,000 corrections an hour are rewrites. The edits are reported as bursts.
name: target
seed: 1
warmup: 30s
duration: 15m
settle: 1m
network_latency: 10ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 40, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 35, round_trip: {asia: 220ms}}
  - {name: asia, share: 25}
providers: [{name: largest, share: 30}, {name: second, share: 25}, {name: third, share: 20}, {name: fourth, share: 15}, {name: fifth, share: 10}]
gateways: 300
workers:
  - {name: dedicated, count: 600, capacity: 2TB, download_budget: 450GB/h, link_rate: 250MB/s, uplink: 125MB/s, disk_rate: 1GB/s, operators: 300}
  - {name: hosted, count: 1500, capacity: 1TB, download_budget: 180GB/h, link_rate: 125MB/s, uplink: 50MB/s, disk_rate: 500MB/s, operators: 750}
  - {name: home, count: 900, capacity: 200GB, download_budget: 45GB/h, link_rate: 25MB/s, uplink: 12.5MB/s, operators: 900}
datasets:
  - {name: history, count: 445, chunks: 14000, chunk_size: 40MB, chunk_size_sigma: 0.6, replicas: 7}
  - {name: large, count: 5, chunks: 4000, chunk_size: 500MB, replicas: 3}
  - {name: head, count: 50, chunks: 5000, chunk_size: 200kB, chunk_size_sigma: 1.0, replicas: 5}
queries:
  rate: 25000/s
  zipf: 0.7
  mix:
    - {share: 70, response_size: 32kB, newest: 16, dataset: head}
    - {share: 28, response_size: 4kB, max_response_size: 400kB}
    - {share: 2, response_size: 6MB}
churn: {joins: 75/h, crashes: 60/h, drains: 15/h}
appends: {rate: 200/s, dataset: head}
reorganizations: {rate: 2/s, dataset: head, depth: 10}
corrections: {rate: 2500/h, dataset: large}
events:
  - {at: 0s, action: correct_chunks, dataset: large, count: 1, changed_fraction: 0.0000256, every: 1440ms, times: 625}
  - {at: 3m, action: set_query_rate, rate: 125000/s}
  - {at: 5m, action: crash_workers, provider: largest}
  - {at: 5m, action: crash_schedulers, target: leader, duration: 5m}
