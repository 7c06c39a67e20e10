# Restarting and reconnecting gateways without a full snapshot

**Problem.** A restart of 1,000 gateways moved 410 GB at 5 million chunks. A gateway that missed 256 deltas needed a full snapshot, as did all gateways after any delta above 3 MB, and an interrupted transfer began again.

## The stored snapshot

| option | outcome |
| --- | --- |
| Rewrite the file periodically | 410 MB each time. At long periods, each restart needs thousands of deltas from a scheduler |
| **Pages, followed by a log of deltas** | Chosen. A killed gateway is only as far behind as its downtime |
| Load it as the gateway's current snapshot | Rejected. A file from a lost epoch, or with a number that a reverted scheduler has reused, would be refused for ever or trusted wrongly. A restart used to cure both |
| **Offer its number and checksum** | Chosen. The gateway starts as an empty one, so no safety rule changes, and the file needs no fsync |

The file has the pages of the wire format. Raw blocks would load faster, but would be a second format with its own validation.

## Deltas

They are kept encoded, up to 20 bytes for each version and at least 4 MiB. The limit is not the retention: under churn, 40 minutes of deltas can exceed a small catalog's full snapshot. A larger delta travels as fragments of its bytes, which the transport joins, so the cores see one atomic delta.

## Resuming a transfer

A gateway whose stream breaks tries *another* scheduler, so remembering the snapshot on the sender is useless. All schedulers now send the snapshots whose numbers divide by 64. Keeping the last 32 would cover slow transfers, but during a mass repair each retains most replica lists again. So gateways report the number in transfer, barriers repeat it, and each scheduler keeps only those and the newest two.

**Wrong guess.** I took the shared cache of encoded pages for harmless. A profile at 6.5 million chunks showed 563 MB for a single transfer. A transfer now keeps 16 pages until a second stream needs it.

## Results

`soak.yaml` on an idle 32-core machine, three alternating runs, each with its own driver:

| | 673dc45 | d927c70 |
| --- | --- | --- |
| all gateways restart, s | 3.40, 2.57, 3.36 | 0.07, 0.06, 0.06 |
| one starts empty, s | 0.75, 0.27, 0.26 | 0.17, 0.18, 0.18 |
| its memory under churn, MB | 94, 91, 95 | 113, 79, 79 |
| failover, s | 0.42, 0.63, 0.54 | 0.36, 0.32, 0.34 |
| leader's cores | 0.31, 0.28, 0.32 | 0.40, 0.40, 0.39 |

The emulated gateways share one stored snapshot in memory, so a real mass restart also takes one gateway's loading time. The leader's additional CPU time is not attributed. Its candidates include the archive and the workers' individual acknowledgements.

[The manual](../docs/performance-control.md) has the figures at 5 million chunks. What remains there:

- A gateway builds its tables on one core, which takes most of the 2.7 s of a restart. Pages of ready blocks could be checked in parallel.
- After a recovery, 1,000 gateways need 410 GB, although they have every digest already. Pages without digests would be a fifth of that. The run reached its time limit in that phase, so it does not show whether the inventories or the transfers were slower.
