# A small run with each kind of change, and faults of each role, for `fullsize local`.
name: fleet-rehearsal
duration: 15s
settle: 5s
config: {cycle: 250ms, heartbeat_interval: 1s}
origin_first_byte: 20ms
sites:
  - {name: east, share: 1, round_trip: {west: 40ms}}
  - {name: west, share: 1}
providers: [{name: largest, share: 1}, {name: other, share: 3}]
gateways: 2
workers:
  - {name: standard, count: 8, capacity: 1GB, download_budget: 50GB/h, uplink: 50MB/s}
datasets:
  - {name: history, chunks: 40, chunk_size: 32kB}
  - {name: large, chunks: 2, chunk_size: 4MB}
queries: {rate: 100/s, zipf: 1.0, mix: [{share: 9}, {share: 1, response_size: 32kB, max_response_size: 400kB}]}
corrections: {rate: 1/s, dataset: history}
events:
  - {at: 1s, action: correct_chunks, dataset: large, count: 1}
  - {at: 3s, action: crash_gateways, count: 1, duration: 1s}
  - {at: 4s, action: correct_chunks, dataset: large, count: 1, changed_fraction: 0.001}
  - {at: 6s, action: pause_workers, provider: largest, duration: 5s}
  - {at: 6s, action: crash_schedulers, target: leader, duration: 5s}
  - {at: 10s, action: set_query_rate, rate: 200/s}
