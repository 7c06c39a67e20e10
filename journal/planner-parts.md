# When the planner splits a chunk, and where the parts go

Three workers needed 42 to 48 s for a rewrite of 500 MB. All figures are single simulator runs, in seconds. The named scenarios were shortened to 30 to 50 minutes;
docs/performance.md has the full ones. "500 workers" is Fathom's class and churn rate, with 200 corrections an hour.

## The decision

The planner asks for each replica of a floor, after it has found the best worker: would parts be twice as fast? Asking there, and not at the change's start, covers
rewrites, edits with a missing holder, edits on slow disks, and the loss of a worker during a download with one rule.

| p50; p99 | without parts | with parts | amplification | whole copies, p99 |
| --- | --- | --- | --- | --- |
| fathom | 41.5; 42.2 | 1.7; 2.3 | 1.11 to 1.22 | 67 |
| three-sites | 44.3; 48.2 | 3.0; 4.3 (4.8 in an earlier build) | 1.05 to 1.21 | 81 |
| stragglers | 44.2; 48.1 | 2.8; 4.4 | 1.09 to 1.18 | |
| fathom-edits: p99; max | 4.7; 46.1 | 4.9; 5.4 | | |
| 500 workers, 85% full | 41.5; 42.1 | 1.7; 3.8 | 1.10 to 1.22 | 87 |
| 500 workers, sizes with a sigma of 1.5 | 9.3; 98.6 | 1.7; 3.6 | 1.13 to 1.27 | 134 |
| 500 unequal workers | 9.4; 22.3 | 1.9; 3.9 | 1.10 to 1.21 | 63 |

Chunks of 8 GB have only 64 parts, and take 11 s. The first four rows compare 50 minutes without parts and 30 with them.

Parts go to the worker that has waited longest for one. The emptiest workers were rejected without a run: they are the joiners, which are busy with repairs, and retained parts would fill them.

## Parts during a mass repair

500 workers lose 50. At first parts had their change's priority, so they waited behind 1,300 last copies: p99 123 s (165 s without parts).
They now precede every priority, as short patches do, and get their spares whenever the *parts* fit in one cycle: 3.2 to 4.0 s.
The price is a repair p99 of 1,680 s instead of 1,523 s; it was 1,668 s before that change, so the joins cause it. Whole copies take 154 s at the p99.

## Small fleets

The first rule looked only at the present backlog. A part, its upload and its join take three times the budget, so 16 workers with corrections at 19% of their budget were overloaded:

| `small.yaml` | correction p50; p99 | repair max | amplification |
| --- | --- | --- | --- |
| 300 s, without parts | 1.1; 2.2 | 6.1 | 1.02 |
| 300 s, backlog only | 1.2; 5.6 | 11.8 | 1.70 |
| 300 s, no split above a load of 10% | 1.1; 4.3 | 10.7 | 1.08 |
| 25 s, without parts | 1.2; 2.1 | 6.1 | 1.15 |
| 25 s, that limit, joins as small changes | 1.2; 4.8 | 9.6 | 1.54 |
| 25 s, joins as large changes | 1.2; 2.1 | 10.4 | 1.53 |

At a third of that rate, parts lower the p50 from 1.1 to 0.4 s, and the slowest repair rises from 6.5 to 7.4 s. The load estimate starts at zero, also after a failover, so the first few corrections are always split.

Joins as large changes were also tried for every fleet. In `fleet-1000`, seeds 7 to 9, the repair p99 was 18.3, 21.4 and 18.5 s, against 18.0, 21.9 and 20.2 s, and 16.8, 21.0 and 19.2 s without parts.
But in the mass repair, whole copies took 1,570 s instead of 154 s, just when a further loss is most likely. So only small fleets use it.

A small fleet also splits nothing while repairs queue. Ten workers otherwise needed 1.26 to 1.28 times the bound of their budgets to replace a disk, above the test's limit of 1.25. Its corrections take whole transfers meanwhile.
A [limit on the delay of repairs](price-of-parts.md) has since replaced that rule.

## Edits

| | before | six free cycles of a build | and reported disk rates | and parts | final |
| --- | --- | --- | --- | --- | --- |
| 240 small edits, then one of 5 GB: max; GB moved | 100; 252 | 9.9; 49 | 9.9; 34 | 7.0; 56 | 6.1; 54 |
| 24 disks of 10 MB/s and 6 fast ones: p50; max | 15.8; 46.3 | the same | 9.9; 21.0 | 3.5; 33.5 | 3.5; 15.7 |
| 500 unequal workers, disks from 40 MB/s: p50; p99 | | | 10.3; 32.1 | 4.4; 21.8 | 4.3; 13.4 |

A price for each byte cannot protect the fast workers' space: small and large edits save the same time for each byte. Only a threshold separates them. It raises the small edits' p50 from 0.5 to 6.1 s.
"Final" detects a slow build within three cycles, and lets parts overtake it. The remaining tail is from workers that have reported no disk rate yet.

In `fathom-edits`, an edit takes about 0.7 s for its patch, 2 s for the build and 0.8 s of commits, and up to a cycle more if a holder has spent its budget. Parts would take 1.7 s,
but splitting the slowest tenth would raise the origin's bytes by about 30%. So the p99 stays above 4 s until the build overlaps the patch's download.

## Bugs that the random tests found

- A recovery leaves a split change unstarted. Its restart reviewed the additions but not their parts, so it stalled.
- A join that could never fit kept its reservation, and blocked changes that did fit.
