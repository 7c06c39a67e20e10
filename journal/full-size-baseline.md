# The main job at Fathom's size: the baseline, v0.5.0 at 34961988

**The fleet has a rewrite of 500 MB after 2.0 s, and gateways serve it after 10.8 s.** No machine is busy meanwhile. They wait for the leader.
None of 86.7 million answers was wrong, and no checked promise was violated. P7 and P9 to P11 are not checked on separate hosts.

## Questions

One machine holds 960 workers and 16 gateways. The largest run on separate machines had 20 gateways, 5,000 chunks and one site. So:
how long does a correction take with Fathom's 300 gateways on three continents, what do 600,000 pairs of a gateway and a worker cost, and what do clients see in a mass failure?

## Method

85 virtual machines, 342 cores: 42 hosts of 48 workers (2,016), 30 hosts of 10 gateways and their load, three schedulers, a file origin as archive, `bench`, and 8 origin mirrors.
Round trips are 30 ms within a site, and 90, 180 and 220 ms between sites. The origin, the archive, the publisher and the first leader are in America. The origin answers after 50 ms.
There are 200,000 chunks of 32 kB and 14 of 500 MB. The load is 40,000 queries/s of 4 KiB at Zipf 1.0, one small correction a second, a rewrite every 20 s and an edit every 40 s.

The nodes run the unchanged binary with default settings. `internal/lab/fullsize` and `scenarios/fleet/fathom.yaml` replace the scripts of these runs, whose faults were injected from outside. Their origin now attests a CRC, and their changes pass the row counts, so a new run differs in both.

- Each figure is from one run. User-space tunnels carry the traffic, with BBR. No uplink is limited.
- "Served" includes the way back to `bench`: 15 to 90 ms, and up to one more round trip. "Last byte" is when the origin sent it.
- The origin attests no SHA-256, like S3 for a multipart upload. It attests no CRC either, unlike S3, which slows the edits. `bench` skips the row counts, which a user waits for too.

## Where the time goes

Run 1, seconds 30 to 240, without faults. Cells are medians, in seconds from the submission.

| change | p50; worst | limit | acknowledged | downloads' last byte: half; 90%; last | gateways: first; half; 90%; last | it waits for |
| --- | --- | --- | --- | --- | --- | --- |
| 32 kB, 206 times | 2.73; 3.68, p99 3.39 | 0.6 | 0.62 | 1.03; 1.12; 1.12 | 2.23; 2.51; 2.71; 2.73 | commits and archive writes in series |
| rewrite, 10 times | 10.8; 12.0 | 2.0 | 0.78 | 1.53; 1.82; 1.97 | 10.23; 10.57; 10.74; 10.79 | one scheduler, which hashes the object on one connection |
| edit, 5 times | 5.9; 8.8 | 2.0 | 0.66 | 1.12; 1.30; 1.30 | 5.43; 5.76; 5.90; 5.92 | the build and that check; not separated |

The small limit is two commits (180 ms), a round trip to the farthest replica (190), an archive write (110), the delivery (90) and the submission (30).
A part's connection and slow start, or a local build, add about 1.4 s. The causes come from a profile of the leader and traces on the three-site test bed, now `internal/lab/testbed`.

A worker used 0.012 cores, a gateway 0.07, and the leader 0.9. The busiest host used 2.2 of its 4 cores, and hosts waited for the disk under 1% of the time.
The last gateways were the most distant ones. A query took 32 ms at the median and 49 to 58 ms at p99, against a round trip of 30 ms. None failed, also at 80,000 a second.
The first 30 s, with cold connections, had a p99 of 614 ms. The initial load placed 600,000 replicas in 65 s without the delays, and in 97 s with them.

## Faults at 40,000 queries/s

Run 2. Cells are seconds until 90% of the gateways serve a change, at the median; then until the last one does, at the median and at worst.

| period | 32 kB | rewrite | edit |
| --- | --- | --- | --- |
| the leader and 192 workers are silent; repair from 120 s on | 5.4; 17, 69 | 25; 55, 90 | 13; 24, 73 |
| they have returned | 3.7; 26, 57 | 22; 33, 70 | 8; 20, 57 |
| Asia's 672 workers are silent | 3.6; 4.2, 20 | 21; 22, 44 | 56; 78, 78 |

1. **Leadership stays far from the store.** It moved to Europe and never returned. The object check then took twice as long.
2. **Liveness reaches gateways chunk by chunk.** When silent workers return, or are repaired, a gateway spends a quarter of its CPU time in `receiveDelta`, and another seventh rewrites its snapshot file.
   Corrections queue behind those deltas. Four gateway hosts lost over a quarter of their cores to other tenants, and the last gateways were up to a minute late. I did not trace each late gateway to those hosts.
3. **An edit whose holder is silent takes 40 to 120 s,** over both runs. It falls back to parts late, and reads 2 to 3 GB from the origin.
4. **Silent workers cause a storm of connections:** 3,000 a second on each scheduler for the first 20 s, and 1,000 on each gateway host. I infer detours.
5. **A gateway that is short of CPU time lets queries time out.** 108,556 of 21.6 million failed in nine minutes, about 45% by a timeout of 10 s instead of a refusal.
   One host, which had lost 1.6 of its 4 cores, had 88,056 of them. Eight of Asia's had 20,442, and the other 21 hosts at most five each.
6. `status` said "the leader is still counting" for the whole two minutes after the failover.

## Above 80,000 queries/s

Run 2, with its starved hosts, failed 0.1% at 80,000 a second and 2.1% at 100,000. It also failed 7,265 queries in its first 30 s, before any fault.
At 125,000 a second, 3.7% failed in run 1, and at 200,000 a third did. The gateway hosts were saturated: ten gateways shared 1.5 cores, beside the tunnel and the load.
The load also ran out of file descriptors, which spoils that run's later periods. So this is no verdict on gateways with cores of their own.
It does show the cost of many quiet gateways: 370 to 550 µs for each query, against 150 µs with 20 busy ones. A worker spends 330 to 610 µs.
