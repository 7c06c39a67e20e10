# One chain's head on three continents, for sim: an hour of 200 appends a second by one writer, with reorganizations
# of up to 200 blocks and a compactor. The leader fails halfway.
name: head
seed: 1
duration: 1h
settle: 1m
network_latency: 10ms
origin_first_byte: 50ms
sites:
  - {name: america, share: 40, round_trip: {europe: 90ms, asia: 180ms}}
  - {name: europe, share: 35, round_trip: {asia: 220ms}}
  - {name: asia, share: 25}
gateways: 3
workers:
  - {count: 60, capacity: 200GB, download_budget: 50GB/h, link_rate: 125MB/s}
datasets:
  - name: chain
    chunks: 10
    chunk_size: 32kB
    chunk_size_sigma: 0.5
    append_rate: 200/s
    writer: {depth: 200, reorganization_rate: 2/m, compacted_size: 128MiB}
queries:
  rate: 100/s
  mix: [{share: 1, response_size: 32kB, newest: 16}]
events:
  - {at: 30m, action: crash_schedulers, target: leader, duration: 1m}
