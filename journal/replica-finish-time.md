# Choosing a replica by its finish time

## Problem

The choice used only the time to the first byte. Reads of 8 MiB took the best of three replicas in 39 to 44% of the cases, and the slowest took 8 to 11 s, or 4.2 s with BBR.

## Design

A gateway remembers each worker's throughput for 30 minutes, from transfers of at least 256 KiB that mostly waited for the worker. A read of that size draws its replica with the weight (latency + size / throughput)⁻⁴. An unmeasured worker counts as 10 MB/s, so that it gets measured. Publishing uplinks in the snapshot would spare that learning, but needs a report and a delta for each change of a rate.

## Measurement

Thirty workers of 20 to 500 Mbit/s, six gateways, no cache, after 50 s of learning; one run at a load of 300 to 400.

| | 1 MiB | 8 MiB |
| --- | --- | --- |
| the best replica is chosen | 68% | 71% |
| p50; p90; the slowest 1% | 130; 401; 887 ms | 528; 1,570; 4,054 ms |

The slowest read of 8 MiB was as slow as with BBR alone. It went to a link of about 20 Mbit/s, which needs 3.5 s. [Spreading a read](spread-reads.md) addresses that.

## Relayed workers

A relayed worker had a hundredth of a direct one's weight, so with half of the workers behind NAT, the other half served 89% of the reads. It now has no penalty: a slow relay shows in its latency and throughput. In a test, two relayed replicas of three get two thirds of the reads, and under a third if their relay adds 70 ms to 10. The load that this adds to the relays of a large fleet has not been measured.
