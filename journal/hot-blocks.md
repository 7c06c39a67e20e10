# Hot blocks: an owning gateway, or extra replicas alone

## Problem

Each gateway has its own cache, so a hundred gateways that want one block take a hundred copies from three home uplinks. They take more, in fact: the queue makes each read hedge.

## The two designs

One site of 100 gateways and eight workers, as processes. Links have 20 Mbit/s and 40 ms. Every gateway gets the same query at once. Copies are the workers' sent bytes over the block's size. The load was 45 to 200.

| block | extra replicas alone (`--cache-listen=`): copies | median | with owners: copies | median |
| --- | --- | --- | --- | --- |
| a new chunk of 32 KiB | 297 to 303 | 850 to 1,030 ms | 1 or 2 | 90 to 150 ms |
| 32 KiB of an old chunk | 317 and 323 | 980 and 1,160 ms | 2 | 130 to 230 ms |
| 256 KiB of an old chunk | 154 | 4.4 s | 3.7 | 0.5 to 0.6 s |
| 4 MiB of an old chunk | not run; 96 while owners ignored it | 39 s | 5.5 | 3.4 s |
| cold lookups of 4 KiB | | 48.3 ms | | 47.5 to 48.4 ms |

In the flash crowd with 32 gateways, every query succeeds either way, and the median of its first 10 s falls from 2.6 s, in an earlier run, to 7 ms.

Extra replicas never started. They need a report and a copy, at least 4 s, and they divide the copies without reducing them. They remain for demand that no cache absorbs. Owners are the default.

## Design

The leader lists up to 16 owners for each site, beside the relays. A gateway keeps one HTTP/2 connection to each, and ranks the connected ones by a rendezvous hash of the version and the range's start. No read waits for a dial.

| question | chosen | not built, and why |
| --- | --- | --- |
| which reads take the owner | those of a version that is under 10 to 20 s old, or that a worker has redirected in the last 10 s | all misses: each cold lookup would pay a round trip, and 16 gateways would carry the site's traffic. A gateway's own counts: each of the hundred sees one request |
| who sees that an old block is hot | the worker. It answers 421 if another gateway has asked for the same start within 2 s. Gateways seed their choice of a holder with that start, so most ask the same one | asking the owner first: a round trip for each cold lookup |
| who owns | any gateway, on a free port with mutual TLS | the relays: a cluster has none by default |
| what the owner sends | the worker's answer, unchanged, which both verify | its own blocks: they have no Merkle proof, and re-encoding needs the tree |
| different ranges | a hot chunk of up to 256 KiB is one block. A hot read of 1 to 9 MiB is cut at the same keys everywhere | aligning every hot read: a lookup of 4 KiB in a large chunk would cost the holder many times that |
| the owner lacks the snapshot | the request names the root and the holders. The owner then accuses nobody, since the claim may be false | waiting for the delta: more than a round trip for a head's new block |

Any failure ends in a direct read. An owner has 250 ms for its status, and 2 s plus the transmission for the block. A forged block, a missing status or three failures in a row close the connection, and the pause before the next dial doubles. Frames carry the permission to redirect only after ALPN has selected their second version, because a worker of v0.5.0 would close the connection.

## Wrong guesses

- Several runs showed 5 to 10 copies of 32 KiB, and I blamed hedges and extra replicas. The gateways' counters showed one or two reads: the rest was 100 test reads of 1.6 kB in the same window. The table has the runs and counters without them.
- The owner's content returned its end in a separate read, so the cache cut each answer in two, and no hit took the short path.

## The target's mix

`sim` counts a site as one cache for the newest chunks. With 3,000 workers of 12.5 to 125 MB/s, 300 gateways, 650,000 chunks, 200 appends/s and 125,000 queries/s of the mix in `scenarios/target.yaml`, for 3 minutes without faults: p50 20.5 ms, p99 156 ms, and 4 of 252,232 sampled queries fail for overload. The busiest uplink is full. One cache for each gateway gives the same figures, so the head is not the limit; the model caches nothing else. `bench` with 10 such workers, 6 gateways and 420 queries/s, the same rate for each worker: p50 2 ms, p99 65 ms, and none of 20,985 fails, at a load of 200.

## What remains

- A redirect costs that read a round trip to the worker, also if only two gateways want the block.
- Overlapping ranges of a large chunk share nothing unless they are equal, and reads above 9 MiB take no owner.
- The owners of a site are those with the lowest addresses, whatever their load. One that hangs after its status delays its blocks by 2 s, three times.
- An owner's rate has not been measured. At the target, each would serve about 1,250 blocks a second.
