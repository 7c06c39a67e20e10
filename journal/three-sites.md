# Edits and rewrites on three sites

## Problem

Loopback shows neither distance nor a real disk. `docs/performance-sites.md` has the layout and the method. Every run is listed here, with misses in bold. None had a wrong answer or a violation.
Passes 1 and 2 shared their machines, and pass 2 had other seeds.

| median / worst | pass 1 (ebeb7a8) | pass 2 (cb41ad1) | pass 3 (d4defa7) | target |
| --- | --- | --- | --- | --- |
| edit, s | 4.3 / **5.2** | 3.9 / 4.8 | 2.2 / 3.0 | 5 |
| edit with `chunk put`, s | 9.2 / **10.2** | 8.9 / **10.4** | 3.6 / 4.4 | 9 |
| edit at 150 MB/s, s (12 chunks) | 4.8 / 5.1 | | 4.5 / 4.6 | |
| undo, s | 1.0 / 1.5 | 1.0 / 1.4 | 1.0 / 1.2 | 2 |
| download at 2 ms, s | 37.0 / 37.2 | 37.0 / 37.3 | 37.2 / 37.9 | 40 |
| at 90 ms | 39.1 / 39.9 | 38.9 / 39.6 | 38.4 / 39.2 | 40 |
| at 180 ms | 40.9 / **41.8** | 39.6 / **40.4** | 40.1 / **41.4** | 40 |
| rewrite, s | 42.1 / **43.2** | 40.9 / 41.6 | 41.5 / 42.7 | 43 |
| worst rewrite with a site cut off, s | **87.9** | | 81.5 | 85 |
| failed queries inside that site; elsewhere | 0; 0 | | **2,906**; 0 | 0; 0 |
| remote reads with edits; with rewrites | 0.004%; 0 | 0; 0 | 0; 0.37% | 0.5% |
| query p99 with edits; with rewrites, ms | **22; 17** | **21; 18** | **22; 104** | 15 |

## What the misses were

- **The build of an edit** took 3.1 s of pass 1's 4.3. Parsing on four cores gained only 0.4 s. The cost was the page cache: a buffered write of 500 MB took 1.7 to 1.9 s on these machines,
  and a direct one 0.24 s. Pass 3 writes directly, on workers and at the file origin, and `chunk put` fell from about 4.8 to 1.4 s. That pass also overlaps more stages, so the gains are not separated.
  An edit now takes 0.6 s to the last patch request, about 1.1 s to fetch and build, and about 0.5 s to the gateways.
- **Downloads at 180 ms** took 1.15 s for each budget with ranges of 868 kB, and 1.10 s with half of that. In pass 3 the origin's machine stalled often, which probably explains the step back.
- **After a cut**, the leader took 13 s to suspect the workers behind the lost scheduler, and only then replaced some downloads. They now get a spare after 6 s.
- **The failed queries** were all of one chunk. The initial burst had placed it at two sites, and the move to the third had not ended 73 s later. In the same pass, five other chunks became
  visible at two sites, four of them because a spare beat a download that was at least 97% complete. They caused the remote reads, and took 44 to 113 s to get their third site.
- **Query latency** has a floor of about 6 ms from two tunnel hops. In pass 3, 87 to 93% of the answers over 40 ms were slow at all three sites in the same 0.1 s, so the benchmark's machine stalled.
  These runs cannot show whether the target holds on a real network.

## The simulator

Its worst times for pass 3 are 3% high for edits, and low by 3% for capped disks, 11% for undos, 11% for rewrites and 13% for the cut. The target is 10%.
Nearly all of the difference for rewrites is the download at 180 ms.
