# Fair shares and test reads

## Problem

A worker refused reads in order of arrival, so one gateway could starve the others. The leader then took refusals as evidence of cheating. Exemptions at the worker and excuses at the leader, 416 lines, tried to tell a busy worker from a dishonest one, and rows 38 to 41 of the known issues of 43b8777 were what they missed. Two gateways' reports of refusals, or one refused audit, also quarantined a worker at once, which an emptied disk can cause.

The simulator showed it without any fault: 50 workers of 1,000 reads/s and 10 of 20 reads/s, 12 gateways, 5,000 chunks of 200 MB, 5,000 queries/s for 2 h, seed 24.

| | repair | balance | failed of 300,000 | query p99 |
| --- | --- | --- | --- | --- |
| `43b8777` | 594 GB | 511 GB | 24 | 1,459 ms |
| test reads | 0 | 0 | 3 | 4.9 ms |

The change also deletes a rule that reset an overloaded worker's latency penalty every 10 s, only to collect evidence. That probably explains the p99; the two were not measured apart.

## Design

The worker removes the ambiguity: **it never refuses a gateway's only short read.** One table divides the slots of each limit among the gateways that use it. Since the queues are served in order, equal occupancy is round-robin. A failed test read then needs no explanation.

| decision | reason |
| --- | --- |
| A share belongs to a certificate's key, not to its name. | Processes that share a join token would take each other's share. |
| Each gateway keeps the score, and repeats its verdict. | A failover loses no evidence, and the leader needs no table of pairs. |
| A quarantine needs most gateways. | Two of 300 with a bad path must not outvote the rest. |
| A test lasts up to two attempt timeouts. | Every ordinary read that is queued before it is cancelled after one, so it reaches the head at any number of gateways. The minimum `--query-capacity` and `--upload-limit` could therefore go. |
| A gateway also tests a worker at which it has reads, and then ignores only a 429. | Testing only idle workers would never test a hung holder of a busy chunk. |
| It draws a replica, not a worker. | Snapshots have no index by worker, so finding a given worker's chunk is a scan. |
| A failed dial is no result. | Reachability has its own rules, which protect partitioned sites. |
| An audit fails only for an invalid proof. | A refusal or a timeout can be honest. |
| Tests follow heartbeats. | During an outage of the schedulers, every gateway would accuse a worker whose loss of copies it cannot learn of. |

## Wrong guesses

- **Free slots for anyone.** The first table also admitted a gateway above its share while the queue had room. With floods of 2,000 and 250 reads/s at a capacity of 200/s, one gateway got 566 reads in 5 s instead of 500. Without that clause both are within 50 of it, and a sole gateway still gets everything.
- **"A worker that refuses gateways is quarantined once."** The simulator's planted worker was quarantined repeatedly. The planner retires its copies once they are replaced, and nothing is then left to test. It is released, gets new copies, and fails again. The backoff, from 30 s to a day, bounds that, and the test now asserts the bound.

## Costs and limits

- A worker that refuses or ignores reads counts toward floors for `repair_delay`. An audit used to end that within seconds, if the worker treated schedulers likewise. Its reads fail over meanwhile.
- Without client reads, half of the gateways need about as many heartbeats as there are workers to draw a given one.
- A worker that answers short reads, but stalls long or engine reads, or that serves half of the gateways, still counts.
- A retest repeats its version, so a worker that serves only repeated reads passes half of the tests, and still counts.
- Test reads ignore a worker's capacity, which snapshots lack. With 12 idle gateways, a sole worker got 5.5 reads/s.
- At a saturated worker, a gateway's first read waits for one read of each other gateway, where it was refused at once. The simulator models that wait for test reads only, and no run on real processes has measured it with hundreds of gateways.
- A worker of `43b8777` has no shares, so overload can make it fail tests. Workers are upgraded before gateways.
