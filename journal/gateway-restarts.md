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
