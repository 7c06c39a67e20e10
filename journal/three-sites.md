# Edits and rewrites on three sites

## Problem

Loopback shows neither distance nor a real disk. `docs/performance-sites.md` has the layout and the method. Every run is listed here, with misses in bold. None had a wrong answer or a violation.
Passes 1 and 2 shared their machines, and pass 2 had other seeds.

| median / worst | pass 1 (ebeb7a8) | pass 2 (cb41ad1) | pass 3 (d4defa7) | pass 4 (be46490) | pass 5 (74ac32b) | target |
| --- | --- | --- | --- | --- | --- | --- |
| edit, s | 4.3 / **5.2** | 3.9 / 4.8 | 2.2 / 3.0 | 2.4 / 3.2 | 2.3 / 3.4 | 5 |
| edit with `chunk put`, s | 9.2 / **10.2** | 8.9 / **10.4** | 3.6 / 4.4 | 4.0 / 4.8 | 3.8 / 4.9 | 9 |
| undo, s | 1.0 / 1.5 | 1.0 / 1.4 | 1.0 / 1.2 | 1.4 / 1.6 | 1.5 / 1.9 | 2 |
| edit at 150 MB/s, s (12 chunks; 10 to 15 edits) | 4.8 / 5.1 | | 4.5 / 4.6 | 4.5 / 4.9 | | |
| undo at 150 MB/s, s | 1.0 / 1.1 | | 0.9 / 1.1 | 4.4 / 4.7 | | |
| download beside the origin, s | 37.0 / 37.2 | 37.0 / 37.3 | 37.2 / 37.9 | 38.6 / 38.8 | 38.3 / 38.5 | 40 |
| at 90 ms | 39.1 / 39.9 | 38.9 / 39.6 | 38.4 / 39.2 | 39.5 / **40.01** | 38.7 / 39.0 | 40 |
| at 180 ms | 40.9 / **41.8** | 39.6 / **40.4** | 40.1 / **41.4** | 41.1 / **41.7** | 39.4 / **40.2** | 40 |
| rewrite, s | 42.1 / **43.2** | 40.9 / 41.6 | 41.5 / 42.7 | 42.4 / **43.4** | 40.4 / 41.4 | 43 |
| worst rewrite with a site cut off, s | **87.9** | | 81.5 | 84.2 | 84.1 | 85 |
| failed queries inside that site; elsewhere | 0; 0 | | **2,906**; 0 | 0; 0 | 0; 0 | 0; 0 |
| remote reads with edits; with rewrites | 0.004%; 0 | 0; 0 | 0; 0.37% | 0; 0 | 0; 0 | 0.5% |
| query p99 with edits; with rewrites, ms | **22; 17** | **21; 18** | **22; 104** | **20; 18** | **25; 15.05** | 15 |

## What the misses were

- **The build of an edit** took 3.1 s of pass 1's 4.3. Parsing on four cores gained only 0.4 s. The cost was the page cache: a buffered write of 500 MB took 1.7 to 1.9 s on these machines,
  and a direct one 0.24 s. Pass 3 writes directly, on workers and at the file origin, and `chunk put` fell from about 4.8 to 1.4 s. That pass also overlaps more stages, so the gains are not separated.
  An edit then took 0.6 s to the last patch request, about 1.1 s to fetch and build, and about 0.5 s to the gateways.
- **Downloads at 180 ms** took 1.15 s for each budget with ranges of 868 kB, and 1.10 s with half of that. In pass 3 the origin's machine stalled often, which probably explains the step back.
  In pass 4 the budget also idles for the origin's 50 ms in each cycle, so that P5 holds if the origin suddenly answers sooner. That costs 1.5 s, and with it the target for rewrites.
- **After a cut**, the leader took 13 s to suspect the workers behind the lost scheduler, and only then replaced some downloads. They now get a spare after 6 s.
- **The failed queries** were all of one chunk. The initial burst had placed it at two sites, and the move to the third had not ended 73 s later. In the same pass, five other chunks became
  visible at two sites, four of them because a spare beat a download that was at least 97% complete. They caused the remote reads, and took 44 to 113 s to get their third site.
  The planner now finishes such a download, and waits longer for a missing site (2096827). Moves between sites still have the lowest priority, and during a cut some such chunks moved uselessly within one site.
- **Query latency** has a floor of about 6 ms from two tunnel hops. In pass 3, 87 to 93% of the answers over 40 ms were slow at all three sites in the same 0.1 s, so the benchmark's machine stalled.
  These runs cannot show whether the target holds on a real network.

## The simulator

Its worst times for pass 4 are low by 9.9% for rewrites, 6% for the cut and 7% for undos on capped disks, within the target of 10%. Most of the difference for rewrites is the download at 180 ms.
They were **high by 29% for edits, 91% for undos and 38% for edits on capped disks**. The control path was right; the causes were these:

- One rate stood for a build and for an undo's read. A build takes about 1.1 s here, and a direct transfer of 500 MB 0.24 s. `disk_read_rate` now separates them.
- The scenario stated no rate. At the default, an undo lasts long enough to delay the next edit, which the simulator submits 0.5 s later. A real edit first spends seconds in `chunk put`.
- The capped run had about 14 s between its first edits, and was compared with a simulation at 10 s, in which edits queued behind undos.

| worst, s | real | before | now | seeds 1 and 2 |
| --- | --- | --- | --- | --- |
| edit | 3.20 | 4.13 | 3.34 | 3.21, 3.24 |
| undo | 1.57 | 3.01 | 1.48 | **1.26**, 1.42 |
| edit at 150 MB/s | 4.92 | 6.80 | 4.45 | 4.45, 4.43 |
| undo at 150 MB/s | 4.67 | 4.34 | 4.31 | 4.35, 4.29 |

The first two rows are a calibration, not a prediction: the rates, and the three workers at half of them, were chosen with the real results known.

## After the change to 16 connections

Before pass 5, the same kit ran on four cores, in three network namespaces behind a TUN router with the same delays:
9 workers, 2 chunks, 40 queries/s, and three alternating runs of four rewrites for each build. No answer was wrong and no query failed.

| best to worst of 12, s | before | [now](ranges-in-flight.md#sixteen-connections) |
| --- | --- | --- |
| download beside the origin | 38.2 to 38.7 | 38.2 to 38.7 |
| at 90 ms | 39.1 to **40.2** | 38.6 to 39.2 |
| at 180 ms | 39.9 to **41.6** | 39.0 to 39.8 |
| rewrite | 41.2 to **43.1** | 40.1 to 41.2 |

## Pass 5

Each scenario ran once, from empty directories, on new machines. The run with capped disks was not repeated. The method differs from pass 4 in two ways:

- The benchmark had its site's delay to the gateways too, which adds about 90 ms to each change. The table's query latency is that of its own site's gateway, so it is not comparable with the earlier passes.
  The others had medians of 97 to 99 ms and 183 to 185 ms, and a p99 of two round trips without any remote read, probably from the benchmark's own connections.
- The workers of the partition run had 4 cores, not 2.

Results:

- **Rewrites** gained 2.0 s, of which the download at 180 ms gave 1.7 s at the median. One download took **40.16 s** and the next longest 39.78 s. The only complete one at 180 ms in the partition run took **40.09 s**. Neither was traced.
- **The worst undo** rose from 1.57 to 1.92 s, and the median by only the added delay. Five of 30 took over 1.8 s; they became visible after 1.5 to 1.7 s. I did not find out whether these disks read more slowly.
- **The cut** came 39 s after the submission of the slowest rewrite. Its spare started 5.6 s later and took 39 s. Downloads at 180 ms end up to 40.7 s after submission, so a later cut would probably take about **86 s**.
  After the site returned, 435 of the run's 65,900 queries were read remotely.
- **The simulator**, with the rates chosen for pass 4, is low by 2% for edits, 5.5% for rewrites, 9.5% for the cut and **23% for undos**.
  For the cut it ran `partition.yaml` with `duration: 46s` and `{at: 45s, action: partition_site, site: asia, duration: 90s}`.

## Rewrites in parts, on one machine

Parts need about 150 workers. Before borrowing machines for them, I ran them in three network namespaces, with a TUN router for the delays (`scenarios/sites/local`). The MTU is 1,500, so slow start has its real length.

| router and machine | seconds until served |
| --- | --- |
| one queue for each site, BBR, a machine with a load of 75 | 27 to 31; the schedulers lost their leader behind the queued parts |
| 16 queues, loads of 58 and 158 | 11 to 14; 12 to 19 |
| 16 queues, an idle machine | 4.28, 4.73, 5.30; 3.40, 3.72, 5.02; 3.98, 4.22, 5.52 |
| **the same with Reno** | 3.39 to 3.74; 2.76 to 4.27; 2.98 to 4.33, in three runs of six |
| the simulator, seeds 34, 1 and 2 | medians 3.10, 3.99 and 3.52; worst 3.56, 4.12 and 3.69 |

With BBR the router took 6 to 10 cores and the workers 14 to 17, so the machine was saturated for three seconds. I attribute that to BBR's short paced packets, and did not count them. The run with Reno also had four chunks instead of two.

In a typical rewrite, the first request reaches the origin after 0.4 to 0.7 s, half of the workers have their last byte after 0.5 to 1.6 s, the change is visible after 2.5 to 4.2 s, and the last gateway's answer arrives 0.3 s later. Each rewrite read a fourth copy of every part from the origin.

**What separate machines could still answer** is the share of that time that is the competition for 32 cores, and what real disks add. They would need an origin that sends 2 GB in a second, which one virtual machine behind a tunnel is unlikely to do. The benchmark's origin is one process, so it must be replicated first, or the run measures that.

## The cost of a part on a shared machine

In `fleet-1000`, a correction starts 76 downloads of 52 kB at once, and costs the workers 1.5 CPU-seconds. With 960 workers on one machine, that burst sets the query p99. A profile of 24 workers, on an overloaded machine, had no dominant cause: 30% context switches, 14% TLS handshakes and 13% file operations.

Connections between workers now use P-256, as a gateway's do; from the profile I estimate 4%, and did not time it. Half as many parts would halve the burst, but the p99 needs a tenth of it, and each halving adds a cycle or more to the correction. So the parts keep their size.

## Questions for separate machines

One machine leaves three questions. Each needs the fleet of 150 workers that parts need, so they share one cluster of 27 machines: 15 with ten workers each, and four mirrors of the origin (`internal/lab/originmirror`).

1. Does a rewrite take 5 s when the nodes have their own cores, real disks and real links?
2. Is every listed part, and every acknowledged change, on disk after a power loss? A killed process keeps its page cache, so one machine cannot tell.
3. Do the schedulers recover from the archive when their three machines are destroyed, and the archive's loses power at the same time?

A fourth needs another cluster: one machine saturates at 54,000 queries/s, so it cannot show whether 1,000 workers answer 125,000 while a tenth of them and the leader are lost.

The first run with power losses left a fifth: twelve queries timed out while the benchmark's own link carried the origin's traffic. Do they also time out when mirrors carry it?
