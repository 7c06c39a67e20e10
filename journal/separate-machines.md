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

## Independent review: runs 8 and later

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
