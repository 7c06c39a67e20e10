# Rewrites on workers whose budgets differ by a factor of 40.
name: unequal-fleet
duration: 25m
settle: 10m
network_latency: 40ms
gateways: 4
workers:
  - {name: home, count: 300, capacity: 100GB, download_budget: 10GB/h, disk_rate: 40MB/s, operators: 300}
  - {name: standard, count: 170, capacity: 200GB, download_budget: 50GB/h, disk_rate: 150MB/s, operators: 60}
  - {name: server, count: 30, capacity: 1TB, download_budget: 400GB/h, disk_rate: 1GB/s, operators: 10}
datasets:
  - {name: history, chunks: 45000, chunk_size: 500MB}
churn: {joins: 12/h, crashes: 10/h, drains: 2/h, restarts: 5/h}
corrections: {rate: 200/h}
