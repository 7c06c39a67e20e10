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

## Rewrites in parts, on separate machines

Fifteen machines of four cores each ran ten workers, as one operator. The MTU was 16,000. At 1,500 a tunnel carries only a few hundred Mbit/s, and I feared that a larger one would hide slow start. It does not: `curl` took 1.9 to 2.2 s for 8 MB at 180 ms, which is the ten round trips of an ordinary link. One stream within a site reached 270 MB/s. The build was 8db8c3be, before the scheduler's split and the planner's deletions. The runs are in order, and none is omitted.

| origin machines | congestion control | seconds until served |
| --- | --- | --- |
| 4 | BBR | median 6.2, worst 8.1 |
| 10 | BBR | 4.05, 4.74, 3.79, 3.98, **6.45**, 4.44 |
| 10 | CUBIC | 4.51, **5.05**, 4.29, 4.79, 4.72, 4.26 |
| 10 | CUBIC, seed 36 | 4.65, **6.94**, 4.65, 4.74, 4.44, 4.75 |
| the simulator, seeds 34, 36 and 1 | | medians 2.7, 4.6 and 4.0; worst 3.6, 4.9 and 4.1 |
| one machine, from above | Reno | median 3.5, worst 4.3 |

**The answer is yes at the median, and no at the tail.** I had expected separate cores to be faster than 32 shared ones; they were 1.1 s slower. To separate the product from the links, every machine fetched eight files of 13 MB at once with `curl`, which is about three copies of a rewrite. With four origin machines the slowest took 6.4 and 3.1 s, and with ten 4.3, 4.3 and 4.7 s, although most connections at 180 ms took 2.4 s. I added the six machines after the first run, for that reason. So single slow connections explain a tail of this size, but I did not trace the two slow rewrites to them. Their last requests started late, so they ended with spares. The simulator's worst is 29% below the real one, which misses the goal of 20%; it has no slow connections in this scenario.

Fifteen edits, on twelve chunks and with CUBIC, took 2.3 to 3.1 s, apart from two. One waited 1.9 s for its acknowledgement, and took 4.2 s. **The last was placed in parts, instead of being built from its patch, and took 7.4 s.** Its uploaded file came from the benchmark's one machine, since a mirror generates only rewrites. I did not find out why the planner preferred parts. The workers' shared file systems of 8 GiB were filling, so the base's holders may have lacked space.

Figures of 74ac32b that left the manual: an edit took 2.3 s (worst 3.4 s), and 4.5 s on disks of 150 MB/s; a rewrite without parts took up to 84 s while a site was cut off, and that site then read 0.7% of its queries remotely. `partition.yaml` needs the site's traffic dropped for 90 s, from 3 s after the eighth correction, with its gateway reachable from the benchmark.

## Power loss

`power-loss.yaml` ran on the same fleet. A power loss drops every write without fsync. After each one of workers, and before their restart, `audit-copies` hashed every file, and I compared its output with each replica that any snapshot had listed until then. As a control, a file was written without fsync a second earlier; it came back empty or absent on every machine.

| | first run, 8db8c3be | second run, e0610c3e |
| --- | --- | --- |
| power losses, in order | the archive; the archive and all schedulers; one worker machine; all workers | the same |
| then, just after another power loss of the archive and the schedulers | all three machines destroyed, and replaced after 139 s | all three disks emptied, and started after 140 s |
| from their start to the first snapshot | 15.3 s | 13.2 s |
| power loss of all workers, schedulers and the archive | after the load had ended, since the replacements delayed it | under load |
| listed copies compared; parts among them; missing | 18,713; 2,259; 0 | 16,159; 1,792; 0 |
| copies first listed within 5 s before their audit | 66 | 81 |
| corrections served; unfinished; violations of P2 to P6, P8 and P13 | 1,785; 0; 0 | 1,785; 0; 0 |
| queries; wrong; failed; avoidable | 288,808; 0; 12; **12** | 288,807; 0; 221; 0 |

**The first run had twelve avoidable timeouts.** They came in the 40 s after the recovery, when 700 delayed corrections made the origin send 200 to 480 MB/s from the machine that also sent the queries. The median query to the local gateway rose from 5 ms to 80 to 420 ms. For the second run two mirrors carried the origin's traffic, and the same backlog failed no query. That supports the benchmark's link as the cause, but it is one run, on other machines and a later build. Its 221 timeouts were all sent while every worker was off, or hashing its files.

At the end of the second run, `status` still called one worker faulty for a download that had completed nothing for 7 s. I did not examine that. Another run with mirrors ended between these two, but its machines were reclaimed before I had fetched the results.

### With and without a mirror, on one build

The two runs above differ in build and machines, so a smaller one was repeated at 66dd3685, on four cores of one machine whose load average was 70 to 175 on 32 cores. The benchmark, with its origin and its clients, had one network namespace. All nodes and `originmirror` had another, behind a veth pair. `scenarios/sites/cluster` started 30 workers of 15 operators, three gateways and three schedulers, with the default settings.

The scenario was `power-loss.yaml` without sites: 10 chunks of 16 MB and 200 of 250 kB, the same rates of corrections, and 150 queries/s for 125 s, with 30 s to settle. After 15 s the archive and the schedulers lost power: their ext4 image was shut down without a flush of its journal, and their marks were removed. Empty schedulers started 50 s later. A limited link had `tbf rate 200mbit burst 256k latency 400ms` on the benchmark's side.

| | no mirror | no mirror, 25 MB/s | mirror, 25 MB/s |
| --- | --- | --- | --- |
| the benchmark's link after the recovery | 100 MB/s for 10 s | saturated for 80 s; 1.3% of all packets dropped | under 1 MB/s |
| queries; wrong; failed | 23,291; 0; 0 | 23,291; 0; 0 | 23,291; 0; 0 |
| query p50; p99; slowest, ms | 1.7; 136; 621 | 37; 1,859; 3,067 | 1.9; 87; 311 |
| corrections served, of 531 | 531 | 510 | 531 |
| bytes from the origin | 1.86 GB | 2.51 GB | 1.86 GB |

No run violated P2 to P6, P8 or P13.

**No avoidable timeout appeared without a mirror.** The first run's slow queries did, but only on the saturated link, and the mirror removed them. That supports the link as the cause. It does not prove it: each column is one run, with a twelfth of the queries, a fifth of the workers, no parts, no distance and no power loss of workers, and the twelve timeouts were not reproduced. On the saturated link the origin also sent at least 35% more bytes than the changes needed; I did not examine why.

## 125,000 queries a second

A worker machine ran 50 workers as one operator, and a gateway machine one gateway and its share of the load. Both had four cores; the MTU was 60,000, and the build 6b849aa0. Each step lasted 15 s. A cell has the p50 and the p99 in ms, and the total rate.

| queries/s for each gateway | 5 + 5 machines | 20 + 20 machines |
| --- | --- | --- |
| 2,000 | 2.7; 11 at 10,000 | 3.5; 38 at 40,000 |
| 4,000 | 2.5; 10 at 20,000 | 3.1; 45 at 80,000 |
| 6,250 | 2.4; 12 at 31,250 | 3.0; 233 at 125,000 |
| 8,000 | 3.5; 25 at 40,000 | 3.9; 1,382 at 160,000 |
| 10,000 | 5.5; 842 at 50,000 | 11; 4,273 at 200,000 |
| 12,000 | 13; 638 at 60,000 | 92; 5,419 at 240,000, with 43,831 unsent |

Four times the machines answered at least 3.3 times the rate without a failure; the small fleet was not driven until it failed. The p99 does not scale, because each gateway has a fixed share, so the slowest machine's queue sets it. At 125,000 a gateway took 0.95 cores, a machine's workers 1.14, and tunnels and their kernel threads 0.9 to 1.3 on each side.

A second load rose to 125,000/s, and 70 s into it a partition cut off the leader and two worker machines. It lasted 170 s more, through the repair. Of 27,403,831 queries, none failed or was wrong, and the slowest took 2.3 s. The p99 of a 20 s step was 33 to 1,526 ms. Its worst seconds preceded the partition, and in each slow period one to five of the twenty gateway machines had the slow answers. One machine reported 39% steal time, so I suspect the hosts, but did not measure those gateways'. The 872 corrections took 0.11 s at the median, 0.41 s at the p99 and 2.05 s at worst.

The queries to a gateway did not cross the network, chunks had 200 kB, and workers were cut off, not destroyed.
