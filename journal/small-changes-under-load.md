# Small changes under load

## Problem

An idle cluster served an append in 0.96 s. With 200 a second, `scenarios/live-head.yaml` had a p99 of 1.51 s, against a target of 1.0. [small-changes](small-changes.md) has the idle path.

## Where an append waited

The cells are the median and the p99 in milliseconds, over the leader's timelines of 8,200 changes in 40 simulated seconds of that scenario. Each column adds to the previous one.

| phase | least | before | partial cycles | overlapping writes |
| --- | --- | --- | --- | --- |
| commit of the assignment | 91 | 137; 181 | 102; 115 | 102; 115 |
| download and report | 222 | 266; 384 | 263; 384 | 263; 384 |
| commit of the decision | 92 | 119; 174 | 102; 112 | 102; 113 |
| its write to the archive | 140 | 211; 278 | 209; 279 | 174; 209 |
| commit of the publication | 91 | 125; 181 | 102; 113 | 103; 116 |
| its write, and the committee | 110 | 114; 208 | 111; 119 | 111; 118 |
| from the call until served | 1,020 | 1,285; 1,498 | 1,166; 1,309 | 1,130; 1,261 |

The last row adds 270 ms: the object's PUT, the submission's commit and the delivery. **The least is above the target,** because the scenario adds 10 ms to each hop within a site.

## Partial cycles

The planner assumed that its previous step was applied.

| option | outcome |
| --- | --- |
| the leader applies its proposals before their commit | It needs a second state, or a reload after each lost term, and every read must tell the two apart. Not built. |
| any step may follow an unapplied one | The balancer, the collector, the splitter and the object checks each keep state for one step. Not built. |
| **one full step in flight, and partial ones between** | Chosen. A partial step examines only the versions that it starts or confirms. |

A task, a change and a download record the step that last touched them, and no step plans on them until that is applied. Confirmations are exempt, or a decision would wait for the first holder's. A pipelined cycle is fenced by any other command that has taken a number since its base. The state still checks each operation.

The price is up to 50 commits a second instead of 11, each with a delta for every gateway. In one pair of runs of `bench-control` with 300 gateways and 200 appends a second, at a load of 270, the leader committed 26 cycles a second instead of 11, with 0.50 cores instead of 0.43. The cost to real gateways is not measured.

The same commit stopped asking the committee to confirm each submission, which had cost up to 63 reports for each append.

## Overlapping writes

A segment's PUT now starts during the listing of its predecessor. One PUT is in flight, at most two segments are unconfirmed, and they count in order. A fenced writer, or one whose mount is absent, can therefore leave two linked segments. Such a segment has a flag, for which a reader verifies two predecessors. Two tests fail without it. The model of the segments has the new step, and no violation in 2.3 million states.

It doubles the requests under load, to 20 writes a second, and halves the segments. `BenchmarkArchiveTraffic` writes a checkpoint of 197 MB, and segments of 100 appends a second, at their measured 520 bytes:

| least charge for a segment | segments in a recovery | bytes written over the log's | over the records' alone |
| --- | --- | --- | --- |
| 4 KiB | 23,600 | 3.3 | 4.6 |
| **3 KiB** | 31,400 | **2.7** | 3.8 |

A random cluster found that a deposed leader can apply its successor's archived sequence while it writes. That would also have crashed the former writer, which now reads the head again.

## Waits that only real processes had

The first two were changed together. With 30 workers and 200 appends a second, they took the median download from 281 to 225 ms, and the decision from 162 to 117 ms.

- A backlog of appends has the priority of a large change on a small fleet, so it got neither partial cycles nor probes ahead.
- A worker reported ten times a second. A short report now counts a quarter.
- Raft has 32 requests in flight, commit notices included. A steady load used them in a burst, and then stalled. Beyond eight, they are now spread over a round trip. In virtual time, with 400 proposals a second at 180 ms, the longest commit fell from 288 to 210 ms.
- Each commit woke every call that awaited the archive, up to 896 for one client. Now only the archive's progress does. Not measured apart.

## Results

The real runs shared 32 cores, at the load that is given, so they are upper bounds.

| seconds: median; p99 | before | after | target |
| --- | --- | --- | --- |
| `live-head.yaml`, appends | 1.29; 1.51 | 1.13; 1.28 | 1.0 |
| its corrections, most of which await an append of their chunk | 2.43; 2.97 | 2.16; 2.50 | 2.0 |
| the test bed's fleet in the simulator, 200 a second | 1.15; 1.64 | 0.96; 0.99 | |
| the same at one site | 0.51; 0.61 | 0.33; 0.37 | 0.3 |
| `testbed throughput`, 200 a second | 1.30; 1.52, at a load of 5 to 100 | 1.16; 1.77 in the first 10 s, and 1.11; 1.23 in the next, at 140 to 280. Earlier builds gave 1.17; 1.36 at 57, and 1.76; 2.32 at 290 | 1.0 |
| `testbed append --elect scheduler-3`, median; worst | 6.0 in v0.5.0 | 1.00; 1.04, at a load of 114 | 1.0; 1.3 |
| `unattested-burst.yaml`, the other corrections | 1.7; 4.4 | 1.7; 3.9 | 4 |

The simulator's median under load is 14% below the real one.

With 2,000 submissions a second by URL for 8 s, at one site and a load of 180, all were served within 4.8 s, which is about 1,300 a second. The leader used 0.6 ms of processor time for each, and no function had over a tenth of it. The capacity of an idle machine is not measured.

`bench-control`, with 500 workers, 60 gateways and two cores for each process, served 3,776, 4,557 and 3,045 appends a second of 5,000, 10,000 and 20,000 offered, in one run at a load of 140. The former build then served 4,322, 5,152 and 1,218. The median refusal took 0.14 to 0.25 s.

## What remains

- **The submission and its assignment are two commits,** which costs 0.1 s. The planner selects holders only for a version in the state. An assignment also takes a number, so submissions would have to travel in partial cycles, or each would cost a delta. With that, the least of `live-head.yaml` would be 0.93 s, and its p99 about 1.17.
- A spare near the leader would take the farthest holder off the path, and save as much, for a third more downloads. Not built.
- At one site, three requests to the store in series and their listing take 0.2 s, and each of two writes can wait 0.05 s for the one in flight.
- If the leader crashes between an object's PUT and its commit, and the call is not repeated, `origin gc` does not know that object. A listing of the origin cannot tell it from another cluster's upload.
