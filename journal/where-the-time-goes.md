# Where the time of the main job goes

## Size and method

This is **not the full size**. No cluster of machines was available, so it ran on one virtual machine with 32 AMD EPYC cores, 128 GiB and no other work: 960 workers of 2,000, 16 gateways of 300, and 3,600 chunks of 1 MB in place of 200,000 of 500 MB. The rate of 40,000 queries/s is the real one. A worker's link is its budget of 1 GB/h, so a chunk takes 3.6 s.

The scenario is `fleet-1000.yaml` with all its faults, cut to 5 minutes and 30 s of settling. Each range is of three runs of 358d2c3f, which alternated with three of v0.4.0.

```sh
sed 's/^duration: 6m/duration: 5m/; s/^settle: 2m/settle: 30s/; s/5m50s/4m50s/' scenarios/fleet-1000.yaml > fleet.yaml
python3 internal/lab/profile_bench.py ./chunksched fleet.yaml
```

The script takes times and bytes from the origin's log of requests, and each thread's CPU time, wait for a core and state from `/proc`, every 4 s. The state is a sample, so the figures for the disk are rough.

## The table

| phase | took | limit, and how it is counted | half; 90%; last | where the time went, up to the 90% | why the last were last |
| --- | --- | --- | --- | --- | --- |
| initial load | 44.7-45.1 s, 1.11 times the limit | 40.5 s: 10.8 GB over 960 links | of the workers: 41.2-41.6; 44.5-44.8; 44.7-45.1 s. The tail is 0.3-0.4 s. | A worker's link was busy for 96% of the time, and it computed for 0.6%. Beside that, 0.1 of its threads waited for a core, and 0.3-1.0 for the one disk that all share. | More work: they got 12 chunks, and the others 11.2 on average. Those need 43.2 s. |
| correction | typical 161-165 ms, 4 times the limit; slowest 1% 350-352 ms | about 40 ms: two archived commits of 12 ms, and 16 ms for 76 downloads of [3 ms of CPU time](fleet-placement.md) on 14 cores. All links together would need 11 ms. | of its 76 downloads, typically: 31-32; 40-42; 74-78 ms. The tail is 35 ms. | Waiting 24 ms for the submission's commit and the assignment, then 17 ms of sending. After the last byte, 75 ms pass until it is visible (the workers' syncs and reports, the decision, the archive), and 12 ms until gateways serve it. | Not isolated. In the slowest 1% the last download ends at 196-208 ms, which is one `cycle`: probably a worker that had spent that cycle's budget. |
| repair | typical 15.9-16.1 s, 1.02 times the limit; slowest 1% 17.3-20.3 s | 15.6 s: `repair_delay` of 12 s, and one chunk on one link | of the chunks: 15.9-16.1 s; not recorded; 19.9-27.0 s | 75% waiting for `repair_delay`, 23% sending. | Not isolated. The excess is about one more transfer, as for a second repair on one link, or a second fault. |
| query | typical 1.15-1.19 ms, 2.1 times the limit; slowest 1% 27-29 ms | 0.55 ms: the 22 cores that clients, gateways and workers use, over 40,000 queries/s. That is this code's CPU time without any wait, not the hardware's least. | single requests; the slowest took 276-393 ms | Gateways: 5.4 cores in user mode, 3.5 in the kernel (mostly sending), 5.8 threads waiting for a core, none for the disk. Workers: 4.4 and 4.3 cores, **65-69 threads waiting for a core**, 1-3.5 for the disk. Schedulers: 1.2 cores. | Waiting for others: 960 workers share 14 cores, which [each correction fills](fleet-placement.md#what-stops-the-p99) for a moment. |

None of 13.2 million queries in a run failed or was wrong.

## What stands in the way

Loads and repairs are within twice their limit. Corrections and the queries' tail are not, and mostly wait: for each running thread of a worker, nearly eight wait for a core. That belongs to this one machine, so separate machines must show whether it is worth any work. The largest part that would remain there is the 75 ms between a correction's last byte and its publication. No speed work followed this table.

## Against v0.4.0

| | v0.4.0 | 358d2c3f |
| --- | --- | --- |
| correction p50, ms | 130, 134, 139 | 161, 165, 162 |
| correction p99, ms | 256, 278, 302 | 351, 350, 352 |
| its last download, typically, ms | 42, 43, 47 | 75, 78, 74 |
| query p50, ms | 1.10, 1.11, 1.24 | 1.19, 1.18, 1.15 |
| query p99, ms | 29.5, 19.2, 20.7 | 26.9, 28.5, 27.4 |
| failed queries | 0, 0, 0 | 0, 0, 0 |
| schedulers' cores | 0.97, 0.97, 1.02 | 1.18, 1.20, 1.21 |

The fixes cost a correction about 30 ms, all before its last download. I did not isolate which fix does.

The same command then ran d80f6d58, which also archives each publication before gateways get it:

| run | build | correction p50; p99, s | last download, ms | query p50; p99, ms | failed queries | schedulers' cores | wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | v0.4.0 | 0.142; 0.256 | 45 | 1.22; 27.6 | 0 | 1.00 | 13 |
| 2 | d80f6d58 | 0.176; 0.557 | 86 | 1.18; 45.6 | 0 | 1.16 | 5 |
| 3 | v0.4.0 | 0.144; 0.285 | 47 | 1.26; 20.8 | 0 | 1.01 | 21 |
| 4 | d80f6d58 | 0.391; 55.5 | 230 | 4.48; 10,000 | 159,521 | 1.34 | 1,256 |
| 5 | v0.4.0 | 0.170; 0.537 | 65 | 1.91; 84.6 | 0 | 1.00 | 698 |
| 6 | d80f6d58 | 0.277; 15.1 | 132 | 3.87; 414 | 0 | 1.20 | 1,068 |

No run had a violation or a wrong answer. The host was contended from run 4 on, and 330 and 120 worker threads waited for the disk in runs 4 and 6, against 1 to 6 otherwise. All failures of run 4 count as avoidable. Whether the host alone caused them is not known.

## The cost of v0.5.0 in the simulator

`chunksched sim` ran `three-sites` with seeds 1 to 3, cut to 40 minutes, with the partition at minute 20. No run had a violation or an avoidable failure.

| build | rewrite p99, s | repair p99, s | amplification |
| --- | --- | --- | --- |
| v0.4.0 | 2.76; 2.90; 2.98 | 212; 215; 210 | 1.22; 1.18; 1.23 |
| 1d386a90 | 2.79; 2.82; 3.12 | 213; 215; 210 | 1.22; 1.18; 1.23 |
| 92808a76, which archives a publication before gateways get it | 3.00; 3.06; 3.61 | 213; 219; 210 | 1.22; 1.18; 1.23 |
| d80f6d58 | 2.98; 3.05; 3.62 | 213; 218; 210 | 1.22; 1.18; 1.23 |
