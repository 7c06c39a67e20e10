# Faults on separate machines

## Problem

Loopback cannot drop unsynced writes, lose packets, step one node's clock or make a machine silent. These runs do, with `bench` in its
running-cluster mode. All machines are AMD EPYC virtual machines, whose traffic passes through user-space tunnels on their own cores
(at least 2 to 3 ms a round trip). Their speeds differ by up to a factor of two. Every run is listed, and each figure is from one run.
[two-sites.md](two-sites.md) has the runs with the load of `fleet-1000.yaml`, which include numbers 4, 5, 10, 13 and 14.

## Promises under faults

Thirteen machines: 3 schedulers, 6 with 4 workers each (one operator a machine), 3 gateways, and the benchmark with its origin.
Two clusters run side by side on them and get the same faults:

- **default**: default settings. Nothing is deleted within a run, so every copy can be audited, but P1 has no observation.
- **short**: `cycle` 200ms, `heartbeat_interval` 1s, `grace_window` 15s, `max_query_duration` 20s, `repair_delay` 12s, for deletions, probes and repairs.

Each has 300 chunks of 250 kB, 1,500 verified queries/s and 5 corrections/s. The leader is moved to the target before each fault.

| run | commit | faults |
| --- | --- | --- |
| 1 | a41a1d0 | leader: 3 power losses, 3 isolations, an 18 s pause, one-way partitions in both directions. Follower: its link to the leader cut, a one-way partition. Power loss of all schedulers, of one worker machine, of all workers. Workers isolated, and cut off one way from gateways and from schedulers. Gateways cut off from schedulers for about 20 s, two-way and one-way |
| 2 | 80ba076 with the code of daa106c | leader isolated 3 times. Clocks +1 h and -1 h on every role, the origin included, and a power loss of the leader while they differ by 2 h. 90 s of 80 ms round trips with 1% loss among three sites, with a power loss and an isolation of the leader. Leader's machine destroyed and replaced at its address; the next leader's destroyed and replaced at a new one; each replacement made leader; power loss of the last original |
| 3 | 6678c10 | leader: power loss, pause, 3 isolations, cut off from its peers only. Follower isolated. Two worker machines cut off from the gateways. Power loss of all workers and schedulers together |
| 6 | 8a69afb | those of run 3, then half of the workers isolated for 25 s |
| 7 | 2ce9110 | each half of the workers isolated for 25 s |

| run | cluster | queries | failed | avoidable | wrong | violations | unfinished changes | probes found / missing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | default | 638,769 | 0 | 0 | 0 | 0 | 0 | |
| 1 | short | 637,970 | 6,061 | 0 | 0 | 0 | 0 | 6,619 / 0 |
| 2 | default | 637,368 | 0 | 0 | 0 | 0 | 0 | |
| 2 | short | 637,928 | 0 | 0 | 0 | 0 | 0 | 5,829 / 0 |
| 3 | default | 269,089 | 0 | 0 | 0 | 0 | 0 | |
| 3 | short | 270,296 | 923 | **156** | 0 | 0 | 0 | 2,514 / 0 |
| 6 | default | 321,854 | 8 | **4** | 0 | 0 | 0 | |
| 6 | short | 323,140 | 52 | 0 | 0 | 0 | 0 | 3,286 / 0 |
| 7 | default | 144,458 | 80 | **54** | 0 | 0 | 0 | |
| 7 | short | 145,604 | 15 | **15** | 0 | 0 | 0 | 1,541 / 0 |

In run 1, 5,410 failures are `stale_snapshot` refusals past the grace window, and 651 fall in the outage of all workers.

**Run 3 failed.** Its 156 queries were never sent. They were scheduled while every worker was off, behind the benchmark's 256 connections,
which the gateway held while it retried. The checker counts every unsent query as avoidable. That rule is unchanged; a running cluster now gets up to
3,000 connections a gateway, so these queries reach it and are judged one by one (449da98). Run 6 repeated the fault with none unsent and none avoidable.

**Runs 6 and 7 failed when half of the workers were isolated**, which takes all three replicas of some chunks. Every avoidable failure is a client's 10 s timeout on such a chunk.

- In run 6, a repair listed a replica 0.03 to 0.45 s before the timeout, and the read looked for one only every 0.5 s. It now looks every 125 ms (2ce9110).
  Five failures of run 7 still fall within about that interval.
- In the other 64 of run 7, a correction replaced the version while the read hung. The query stays pinned to the old version, which nothing repairs, although the gateway has
  sent no byte and its newest snapshot has a readable successor. Such a query now restarts on the newest snapshot (5fb1d07). The checker rightly counts them: no response named the old one.

**Confirmed copies.** After each power loss of workers, and before their restart, every file was hashed. Each copy that any snapshot had listed there
was compared with the catalog's SHA-256, and read again over TLS at the end: 4,386 comparisons in run 1, 2,538 in run 3 and 2,551 in run 6, with none missing or different.
The youngest copies had been listed less than about a second before the loss. A few versions (about 1%) were replaced before their catalog hash was sampled,
and were compared with another worker's copy. As a control in runs 3 and 6, a file written without fsync a second earlier came back empty on all six machines.

**Not checked in this mode.** P7, and the rules that scan disks: `deleted_in_grace_window`, `deleted_in_retention`, `listed_without_file` and
`visible_without_file`. P1 rests on the probes and the stale rule, and P5 on the origin's log. P9 has observations only in run 2.

## Failover at default settings

Seconds from the leader's last answer to a 20 ms health poll, until the first new snapshot and until the last gateway serves it. No query failed in any of these.

| fault | runs | count | first snapshot | last gateway |
| --- | --- | --- | --- | --- |
| power loss | 1, 2, 3 | 5 | 0.95 to 1.16 | 1.02 to 2.00 |
| silent (isolated or paused) | 1 | 4 | **5.7 to 6.2** | **5.7 to 6.2** |
| silent (isolated, paused or destroyed) | 2, 3 | 9 | 0.72 to 1.78 | 0.82 to 1.99 |
| power loss; isolated, at 80 ms with 1% loss | 2 | 1; 1 | 0.95; 1.41 | 1.21; 2.21 |
| power loss, with one of the nodes' three addresses dead | 2 | 1 | 1.03 | **5.12** |
| power loss; silent | 6 | 1; 4 | 0.81; 0.93 to 1.17 | 0.82; 1.15 to 2.07 |

Run 1 missed for two reasons. Nodes waited three heartbeats for a silent scheduler; 107d752 added pings. And every node tried the schedulers in the same
cyclic order, so after each had been restarted once, as in a rolling upgrade, all 24 workers and 3 gateways were on one. Each node now has its own order,
and gateways ping after half a heartbeat interval (daa106c). The three changes were measured only together.

The 5.12 s is a 4 s handshake timeout on the destroyed machine: nodes do not learn a replacement's address, and the run did not update `--schedulers`.

A publisher that is connected to a scheduler which goes silent, leader or not, waits for its attempt timeout. In runs 1 to 3 the benchmark set that to 6 s,
twice the client's default; it now uses the default. So in run 6 its next acknowledgement came 3.0 to 3.9 s after the failure, although snapshots had resumed.
Both were changed afterwards ([scheduler-addresses.md](scheduler-addresses.md)), and have not been repeated on separate machines.

## Independent review: runs 8 to 15

An independent review repeated the faults as one fixed sequence, and judged it by `bench`'s checker and by a second one.

### Promises that need separate machines

| promise | fault | evidence |
| --- | --- | --- |
| P3: confirmed means fsynced | power loss of workers under corrections | every file is hashed before the restart |
| P4, P8: a commit survives | power loss of the leader, of all schedulers, and of everything | each acknowledged key has one change, which keeps its snapshot; catalog reads are linearizable |
| P4: fencing | leader paused for 18 s, isolated, cut off one way in each direction, cut off from its peers only | a number has one content at all gateways |
| P1, P6 | each half of the workers isolated for 25 s; workers cut off one way from gateways, and from schedulers | hash of every answer; each failure has a cause; no deletion within the retention |
| P2, stale rule | a gateway cut off one way for 42 s; power loss of a gateway | monotonic numbers; old answers are marked |
| P7 | all, with the short cluster's disks filling up | files on disk, about every 50 ms |
| P9 | even machines +1 h and odd ones -1 h, then the reverse, with restarts and failovers | all rules |
| P5, and all under delay | 72 s of 80 ms round trips with 1% loss on every link, with two failovers and a worker's power loss | the origin's log; all rules |
| addresses are learned | two leaders destroyed and replaced at new addresses, with failovers between, then power loss of the last original. No running node is reconfigured | failover time |
| publication resumes within 3 s | 15 of the faults above hit only the leader | a 25 ms health poll; a held request at each gateway |

The layout and load are those above, with two spare machines, and 28 MB a worker in the short cluster. From the start of the machines to the verdict takes 13 minutes.

The second checker shares no code with the product. Its client has its own origin and dataset. Four publishers replace one of 32 key ranges by one to three chunks, about three times a second, and repeat old keys.
Readers send 125 queries/s, some across chunks, some slow and some with `min_snapshot`, and record the hash of what arrives. A node counts as down, for both checkers, only while it fails a health poll in a phase that targets its machine.

**It can fail.** In each run, 15 edits of the record must each break the matching rule, and did. In run 8 a third cluster ran a build with no fsync of chunks and a retention of W only:
1,466 of 1,466 listed copies were missing or wrong after power losses, and 11,718 deletions were early. In every audit, a control file written without fsync was empty.

Its first version reported two false violations in run 8, and was corrected before run 9. It expected reads of a snapshot older than the retention to succeed, and took a copy as listed forever after its last sample.

### Results

| run | commit | cluster, seed | `bench` queries | failed | avoidable | own reads | copies intact after power loss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | c10c96f | default, 4101 | 1,094,253 | 1,389 | **80** | 86,449 | 9,126 |
| | | short, 4102 | 1,095,244 | 5,346 | 0 | 83,439 | 3,813 |
| 9 | c7888ec | default, 4201 | 1,004,551 | 1,422 | **71** | 75,864 | 9,156 |
| | | short, 4202 | 1,005,426 | 5,449 | 0 | 75,396 | 3,865 |
| 11 | bcdbb5e | default, 4401 | 1,004,085 | 1,254 | 0 | 75,743 | 9,002 |
| | | short, 4402 | 1,003,637 | 5,726 | 0 | 75,852 | 3,777 |
| 12 | 282b898 | default, 4501 | 1,005,662 | 1,243 | **1** | 75,651 | 8,855 |
| | | short, 4502 | 1,004,216 | 5,350 | 0 | 75,802 | 3,707 |
| 15, partial | 81ad5c1 | default, 4501 | 496,275 | 33 | 0 | 34,331 | 3,485 |
| | | short, 4502 | 493,906 | 28 | 0 | 34,258 | 2,962 |

For lack of time, run 15 has only the first 264 s: the power losses of the leader, workers and schedulers, the leader's pause and partitions, and both isolations of half the workers. Its five leader failures cost 0.99 to 2.13 s at the last gateway.

No run had a violation, a wrong answer or an unfinished change in either checker. The short cluster's disks reached their capacity and never exceeded it.
In a complete run, about 1,200 failures of each cluster went to the gateway that was off, and about 4,000 of the short cluster to the one that was cut off for longer than its grace window.

Seconds from the leader's last answer, at default settings, over 14 failures a run. The last column is the longest pause at a gateway when the leader loses only its peers. No query failed in any of these.

| run | first snapshot | last gateway | Go client's acknowledgement | leader without peers |
| --- | --- | --- | --- | --- |
| 8 | 0.82 to 2.26 | 0.90 to 2.56, and **23.6** | 0.51 to **3.74**, and **15.7** | **6.0** |
| 9 | 0.80 to 1.93 | 0.89 to 2.21 | 0.48 to 1.58 | **6.0** |
| 11 | 0.39 to 2.02 | 0.81 to 2.53 | 0.57 to 2.00 | 1.3 |
| 12 | 0.63 to 1.75 | 0.84 to 2.27 | 0.46 to 1.76 | 1.4 |

### Findings

1. **Unreadable chunks waited behind readable ones** (every avoidable failure of runs 8 and 9). A chunk with no reachable replica had the priority of one with a single replica, and got both new copies before the next chunk got its first.
   Its first was listed 7 to 12 s after the isolation, and a client's timeout is 10 s. The avoidable timeouts came 2 to 770 ms after the listing. With a priority of its own (bcdbb5e) it is listed after 7 to 9 s,
   and the timeouts of both isolations fell from 211 to 2. Those read the URL of a replaced version, which nothing repairs. The second isolation is the harder one, because the first has left 84 to 122 chunks wholly on the other half.
2. **Gateways stayed on a leader that had lost its peers** for three heartbeats, because it still answered pings. A scheduler that knows no leader now releases them (014fe22).
3. **Nodes did not learn new addresses, and clients waited 3 s on a silent scheduler.** Both were known; 50da4f6 gives the difference between runs 8 and 9.
4. **Run 12 failed by one query**, in the second isolation. Its chunk was listed after 9.2 s, and its gateway served that snapshot 0.77 s before the timeout. About 4,400 waiting queries were released in those two seconds,
   and the median of all reads at that gateway rose from 5 to 345 ms. So the likely cause is a backlog that drains in no order; the read itself was not traced. The most read chunks are now restored first (81ad5c1).
   The phase's other 21 timeouts were unavoidable: 18 reads of a replaced version's URL, and 3 scans that had sent bytes.
   Run 15 had no avoidable timeout, but neither had run 11 without that change, and its slowest answer took 9.86 s. So the gain is not shown, and the test remains marginal.

The checker judges a timeout by the gateway's snapshot at its end, so a replica listed less than a round trip before it counts as usable. No system can always meet that. A margin of one heartbeat interval could be met,
but would have hidden finding 1, so the rule is unchanged. A repair that takes about as long as the client's timeout will fail it again.

Smaller observations, not fixed:

- After a power loss of all schedulers, gateways resume up to 3 s after the first new snapshot, because of their reconnect backoff.
- After a 4 s power loss of all workers, the backlog takes up to 9 s to clear on gateway machines whose 2 cores are 70 to 90% busy; the gateways themselves use 0.3 core. In runs 8 and 9, 13 queries timed out in it, all of chunks that were corrected meanwhile. The restart probably moves them to the end of a queue. Run 15 had 40 such timeouts, whose chunks were not examined.
- Each restart of all schedulers restarts the retention. After two, the short cluster's disks were full, and it published nothing for 16 s in runs 9 and 11, as designed.
- One `leader transfer` at 80 ms with 1% loss timed out, and succeeded when repeated.

## Second independent review: runs 16 to 24

The first review's scripts were not kept. A second review rebuilt the sequence and the second checker from the description above, and has every fault of that table.
Its load adds what the description omits: a budget of 1 MB/s, a Zipf exponent of 1.0 for queries and 0.5 for corrections, and 0.05% scans. The benchmark's machine has 8 cores, and the others 2. Seeds were fixed beforehand.

| seconds | faults, in order; each power loss lasts 4 s |
| --- | --- |
| 0 to 60 | power loss of the leader, of one worker machine, of all workers, and of all schedulers |
| to 160 | leader paused for 18 s; then for 10 s each: isolated, cut off one way in each direction, and cut off from its peers |
| to 250 | each half of the workers isolated for 25 s, 8 s apart; power loss of workers and schedulers together |
| to 365 | one way: two worker machines to the gateways for 10 s, three to the schedulers for 15 s, schedulers to a gateway for 42 s. Power loss of a gateway, and of all three roles |
| to 440 | even machines +1 h and odd ones -1 h, then the reverse, each with two leader failures and a worker machine's power loss |
| to 520 | 72 s of 80 ms round trips with 1% loss on every link, with two leader failures and a worker machine's power loss |
| to 610 | two leaders destroyed and replaced at new addresses; each replacement fails as the leader; power loss of the last original |

The second checker derives the content of every snapshot from its own submissions and their final outcomes, and compares each answer, listing and catalog read with that.
Besides the promises above, it checks three of `docs/`: `min_snapshot`, that an aborted answer is a correct prefix, and that any scheduler finds an acknowledged change.

**It can fail.** In run 16, 25 edits of the default record and 24 of the short one each broke the matching rule. On loopback, a build with a 10% shorter retention had 1,348 early deletions of 1,543, which `bench` cannot see in this mode.
Every power loss dropped a control file that was written without fsync. No build without fsync was run this time.

### Results

No run had a violation, a wrong answer or an unfinished change in either checker. The short cluster made about 21,000 checked deletions a run, and its disks reached their capacity and never exceeded it.

| run | commit | cluster, seed | `bench` queries | failed | avoidable | own reads | avoidable | copies intact after power loss |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | d512632 | default, 5101 | 997,487 | 12,401 | **395** | 84,349 | **14** | 32,740 |
| | | short, 5102 | 997,109 | 16,092 | 0 | 83,082 | 0 | 8,243 |
| 17 | 77b3a0e | default, 5201 | 997,250 | 12,341 | 0 | 83,834 | 0 | 32,182 |
| | | short, 5202 | 997,836 | 16,276 | 0 | 83,672 | 0 | 8,316 |
| 18 | 7a7d0e2 | default, 5301 | 997,900 | 11,293 | 0 | 83,576 | 0 | 32,208 |
| | | short, 5302 | 997,370 | 17,609 | 0 | 83,222 | 0 | 8,208 |
| 19 | aac0516 | default, 5401 | 996,215 | 12,250 | 0 | 83,847 | 0 | 32,035 |
| | | short, 5402 | 996,815 | 18,272 | 0 | 83,454 | 0 | 8,224 |
| 20 | 0ae3c0c | default, 5501 | 999,039 | 11,578 | **142** | 84,051 | **14** | 32,763 |
| | | short, 5502 | 997,604 | 17,629 | 0 | 83,596 | 0 | 8,290 |
| 23 | 0ae3c0c with 266b3fa | default, 5601 | 997,407 | 12,093 | 0 | 83,806 | 0 | 32,433 |
| | | short, 5602 | 998,047 | 18,412 | 0 | 83,896 | 0 | 8,331 |
| 24 | 57718f3 | default, 5701 | 996,196 | 11,621 | 0 | 83,242 | 0 | 32,180 |
| | | short, 5702 | 998,269 | 18,496 | 0 | 83,312 | 0 | 8,353 |

Of each cluster's failures, 10,500 to 12,400 went to gateways that were off or starting. 4,100 to 4,900 of the short cluster went to the gateway that was cut off for longer than its grace window.
From run 17 on, 1,200 to 3,200 more got a 503 while all workers were off, because that cluster retries for only 3 s.

Times are in seconds from the fault, and timeouts are those of both clients, avoidable or not.

| half of the workers isolated | cluster | unreadable chunks: first, second | all listed again | slowest answer | timeouts |
| --- | --- | --- | --- | --- | --- |
| run 16 | default | 27, 124 | 8.9, **11.9** | 10.0 | **868** |
| | short | 13, 89 | 4.6, 5.7 | 5.3 | 3 |
| run 17 | default | 14, 126 | 4.1, 6.7 | 6.6 | 0 |
| | short | 10, 73 | 2.2, 3.5 | 2.9 | 4 |
| run 18 | default | 12, 128 | 3.4, 6.6 | 6.9 | 2 |
| | short | 14, 74 | 2.2, 3.6 | 2.8 | 1 |
| run 19 | default | 15, 128 | 4.1, 7.8 | 7.4 | 0 |
| | short | 18, 89 | 2.7, 4.1 | 3.5 | 0 |
| run 20 | default | 17, 127 | 4.1, 6.3 | 5.6 | 1 |
| | short | 15, 84 | 2.3, 3.6 | 3.1 | 2 |
| run 23 | default | 15, 138 | 4.2, 6.4 | 6.0 | 0 |
| | short | 16, 80 | 2.2, 3.6 | 2.9 | 0 |
| run 24 | default | 11, 121 | 4.5, 6.5 | 6.4 | 1 |
| | short | 16, 96 | 2.8, 3.9 | 3.5 | 0 |

Listings are sampled every 0.5 s. Run 17's timeouts were one read of a version's URL and three answers that had begun; the later ones were scans and reads of a version's URL, except for one rows query of run 18 that was not examined.

| power loss | cluster | all workers: backlog cleared, slowest answer, timeouts | workers and schedulers: the same | all three roles: last gateway ready |
| --- | --- | --- | --- | --- |
| run 16 | default | 12.8, 10.0, **106** | 10.8, 10.0, 0 | 6.5 |
| | short | 14.0, 10.0, **585** | 11.8, 9.9, **26** | 6.5 |
| run 17 | default | 11.3, 7.7, 0 | 7.7, 6.5, 0 | 6.8 |
| | short | 12.0, 8.4, 0 | 8.0, 5.6, 0 | 5.7 |
| run 18 | default | 13.4, 8.6, 0 | 11.5, 6.6, 0 | 6.5 |
| | short | 15.2, 9.2, 0 | 12.8, 7.4, 0 | 6.2 |
| run 19 | default | 11.5, 7.7, 0 | 8.9, 7.0, 0 | 7.0 |
| | short | 12.3, 8.4, 0 | 8.4, 5.5, 0 | 5.9 |
| run 20 | default | 15.1, 8.9, 0 | 12.9, 8.7, 0 | 6.5 |
| | short | 17.4, 10.0, **1** | 11.2, 6.2, 0 | 5.8 |
| run 23 | default | 9.9, 6.6, 0 | 7.2, 5.1, 0 | 6.8 |
| | short | 11.2, 8.4, 0 | 8.4, 5.2, 0 | 6.2 |
| run 24 | default | 8.5, 6.3, 0 | 7.1, 5.6, 0 | 6.6 |
| | short | 10.1, 6.6, 0 | 8.4, 5.8, 0 | 6.4 |

The only other timeouts, 2 to 11 a cluster, were scans on a gateway that lost its power.

Seconds from the leader's last answer at default settings, over 16 failures a run; the last column is as above. No query failed in any of these.

| run | first snapshot | last gateway | Go client's acknowledgement | leader without peers |
| --- | --- | --- | --- | --- |
| 16 | 0.81 to 2.00 | 0.81 to 2.28 | 0.41 to 1.69 | 2.1 |
| 17 | 0.76 to 1.93 | 0.77 to 2.54 | 0.38 to 1.84 | 2.0 |
| 18 | 0.83 to 2.16 | 0.95 to 2.30 | 0.65 to 1.65 | 1.4 |
| 19 | 0.75 to 2.40 | 0.76 to 2.41 | 0.39 to 1.86 | 1.4 |
| 20 | 0.85 to 2.13, and **3.46** | 0.86 to 2.19, and **3.51** | 0.51 to 1.14, and **3.10** | 2.2 |
| 23 | 0.77 to 2.20 | 0.83 to 2.22 | 0.38 to 1.48 | 1.7 |
| 24 | 0.75 to 2.16 | 0.80 to 2.17 | 0.40 to 1.65 | 1.4 |

### Findings

1. **Run 16 failed in the second isolation.** The workers were suspect after about 7 s, and the other twelve restored about 40 chunks a second, which is close to their budget.
   Urgent copies now start when a worker is overdue ([planner.md](planner.md#acting-before-a-worker-is-suspect)). Run 17 measured that only together with the change of item 2.
2. **The backlog after a power loss of all workers timed out** in run 16. Neither checker counts that, because those queries overlap the outage. Gateways now drain it oldest first ([worker-connections.md](worker-connections.md)), and the later runs had one such timeout in all.
3. **`leader transfer` reported a timeout at 80 ms** in both clusters of run 16, although its target became the leader 0.2 s later. Raft gives up after 250 ms. The transfer is now judged by its outcome (0c592a1), and none failed afterwards.
4. **Run 20 failed after the power loss of all workers.** A gateway's backlog passed the client's share of `--max-concurrent-queries`, and 156 queries got a 429.
   In runs 16 to 18 the gateways' machines were saturated from about 2 s on. A trial of only that fault (bf5441c, not judged) showed each gateway going from 0.14 to 0.65 core while the workers were off; on loopback it takes 0.09.
   One made 37,774 failed attempts and reached 230 MB, and the first access to a page cost 22 µs there, against 3 µs on the loopback machine.
   Waiting for a reconnect instead of retrying (7a7d0e2) showed no gain in runs 18 to 20. Run 23 passed with the gateway of run 20, so one pass proves little.
   Run 24 omits the attempts that cannot shorten a backlog (d0d72f0). It had the shortest backlog of all runs, although its median query was as slow as in run 20 (6.6 against 6.2 ms). It is one run.
5. **One failover of run 20 took 3.5 s**, at 80 ms with 1% loss. The election used terms 26 to 30, which suggests four split votes; the other candidate's log was lost with its machine.
   Two followers whose pre-vote requests cross granted each other's. Now the one with the lower name refuses (266b3fa). In virtual time at 80 ms, 200 failovers had 50 extra terms before, and 400 had none after.

In 13 of the 16 power losses of one worker machine in runs 16 to 19, at default settings, some of its workers were suspect until 4 to 8 s after their restart.
No query failed. [worker-restart.md](worker-restart.md) has the cause and the fix.

## Third independent review: runs 25 to 32

The second review's scripts were not kept either. A third rebuilt the sequence, the layout and the second checker from the sections above. Run 29 is in [two-sites.md](two-sites.md). What those sections omit, or what differs:

| part | detail |
| --- | --- |
| load | Scans read 10 chunks in 8 s. Workers of the default cluster have 400 MB. The second client's ranges have 600 rows of 128 bytes. Of its reads, 10% send the highest snapshot seen as `min_snapshot`, 3% read a version's URL, and 0.5% are slow. |
| leader failures | At 6, 66, 92, 110, 128, 146, 370, 382, 406, 418, 450, 472, 516, 535, 552, 571 and 592 s. The leader is moved to the target about 4.5 s earlier. |
| down nodes | A worker is down while `/healthz` fails, and a gateway while `/readyz` does, in a phase that targets its machine. One-way partitions of workers excuse no failure. |
| power losses | They last 4 s, or until every file is hashed, which took up to 5 s. In that of all three roles, gateways stop about a second after the workers, so 1,100 to 2,800 pending queries a cluster get no reset and time out. |
| disks | One rule covers P1 and P3: a listed copy's file exists, with the catalog's hash, from its first listing until one retention after its last. Scans are 50 ms apart, or 100 ms in the default cluster. |

**It can fail.** In every run, 28 edits of the default record and 29 of the short one each broke the matching rule, and all 41 control files written without fsync were dropped. No faulty build was run.

**Its failover rule was wrong at first.** It counted only numbers above those seen when a status call first named the new leader. That call took about 2 s, so the rule skipped up to two of the new leader's snapshots, and
reported 3.00 to 3.08 s for five failovers of run 25 (3.7 s for one of the short cluster). The snapshots' arrival times refute that. For runs 25 and 26, a number counts if nobody saw it within 0.5 s of the failure.
A later review showed that this could accept a late number of the old leader. So from run 27 on, it must also exceed the number of the new leader's first linearizable read. The limit of 3 s never changed.

### Results

No run had a violation of P1 to P9, a wrong answer, an unfinished change or an avoidable failure in either checker, and no query got `too_many_queries` or `gateway_overloaded`.
The short cluster made about 22,000 checked deletions a run. Of each cluster's audited copies, 137 to 207 were first seen listed less than a second before the power loss, or during it.

| run | commit | cluster, seed | `bench` queries | failed | own reads | copies intact after power loss | slowest failover, s | queries failed in failovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | bce6cc7 | default, 5801 | 998,420 | 9,645 | 82,548 | 34,126 | 2.47 | 0 |
| | | short, 5802 | 996,026 | 17,457 | 82,620 | 8,676 | 2.44 | **9** |
| 26 | 126b74f | default, 5811 | 995,885 | 9,693 | 80,495 | 33,558 | 2.15 | 0 |
| | | short, 5812 | 996,166 | 16,011 | 80,640 | 8,815 | 2.46 | **8** |
| 27 | a433e96 | default, 5821 | 998,378 | 10,613 | 80,518 | 33,660 | 2.14 | 0 |
| | | short, 5822 | 997,330 | 18,945 | 80,282 | 8,413 | 2.52 | 0 |
| 28 | 7e20444 | default, 5831 | 997,178 | 9,543 | 80,068 | 33,385 | 2.36 | 0 |
| | | short, 5832 | 997,595 | 17,270 | 80,295 | 8,655 | 2.89 | 0 |
| 30 | 7e20444 | default, 5841 | 997,872 | 9,868 | 80,051 | 34,448 | 2.31 | 0 |
| | | short, 5842 | 996,464 | 18,708 | 80,376 | 8,638 | **5.51** | 0 |
| 31 | 818f874 | default, 5851 | 999,137 | 10,043 | 80,305 | 32,805 | 2.18 | 0 |
| | | short, 5852 | 997,824 | 17,489 | 80,764 | 8,789 | 2.20 | 0 |
| 32 | 0c5a0d8 | default, 5861 | 997,447 | 10,552 | 80,350 | 33,311 | 2.16 | 0 |
| | | short, 5862 | 996,702 | 16,692 | 80,461 | 8,253 | 2.90 | 0 |

The failures have the causes of runs 17 to 24. The second client also got about 200 `snapshot_behind` answers a cluster from the gateway that was cut off for 42 s.

The next table is for the default cluster, in seconds. Unreadable chunks include the second client's. The median query shows the speed of each run's machines.

| run | median query, ms | 16 leader failures: last gateway | Go client's acknowledgement | leader without peers | unreadable chunks: first, second isolation | all listed again | timeouts in the isolations | power loss of all workers: backlog cleared, slowest answer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 9.0 | 0.79 to 2.47 | 0.44 to 1.72 | 1.8 | 17, 183 | 4.0, 6.5 | 0 | 11.4, 7.4 |
| 26 | 7.3 | 1.01 to 2.15 | 0.38 to 1.61 | 2.2 | 19, 185 | 4.5, 7.0 | 0 | 9.9, 6.5 |
| 27 | 5.9 | 0.94 to 2.14 | 0.47 to 1.73 | 2.3 | 17, 174 | 4.1, 6.0 | 2 | 8.0, 5.8 |
| 28 | 7.4 | 0.84 to 2.36 | 0.51 to 2.09 | 2.3 | 20, 176 | 3.8, 6.6 | 4 | 6.8, 5.4 |
| 30 | 5.4 | 0.84 to 2.31 | 0.69 to 1.54 | 2.3 | 26, 182 | 3.8, 6.5 | 12 | 7.8, 5.9 |
| 31 | 8.0 | 0.89 to 2.18 | 0.54 to 1.51 | 2.0 | 6, 193 | 3.1, 6.2 | 0 | 8.3, 5.8 |
| 32 | 8.1 | 0.90 to 2.16 | 0.50 to 1.69 | 2.4 | 15, 195 | 3.5, 6.9 | 4 | 10.7, 6.4 |

No query of the default cluster failed in that power loss. Of the 22 timeouts, 18 read a version's URL, 2 were scans, and 2 were rows queries that were not examined.

### Findings

1. **`min_snapshot` queries failed during failovers at short settings** (runs 25 and 26). They waited `cycle + heartbeat_interval`, 1.2 s there, but a gateway needs 2.1 s to leave a silent scheduler even at short settings,
   and the other gateways serve newer numbers meanwhile. The wait now covers that time (a433e96), and no query failed in the 170 later failovers.
2. **One failover of the short cluster took 5.5 s** (run 30), although a change was acknowledged after 0.7 s. Its disks had reached the limit of 98% 2.2 s before the failure, so there was nothing to publish.
   Nothing was deleted for 67 s: a restart begins a scheduler's retentions again, and a new leader orders no deletion for five heartbeats ([retention-rule.md](retention-rule.md)). This is as designed, and was not changed.
3. **The gain of the gateway's new admission and pacing is not shown here.** The backlog cleared after 6.8 to 10.7 s from run 27 on, against 11.4 s in run 25 and 8.5 s in run 24, on different machines.
4. **A read that is bound to a replaced version times out if all its replicas are isolated**, because nothing repairs such a version. The four timeouts of run 26's short cluster were traced:
   each had sent bytes, and then needed a version that was replaced within 2 s of the isolation. Both checkers count these as unavoidable. Not changed.
