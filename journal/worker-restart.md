# The return of a restarted worker

Problem: on [separate machines](separate-machines.md), a worker that had been suspect stayed so for 4 to 8 s after its restart. Four waits added up, at a heartbeat interval of 2 s:

| wait | duration | now |
| --- | --- | --- |
| a gateway's next probe | up to 2 s | unchanged |
| the gateway's next report, because probes start when a report is sent | 2 s | a successful probe advances the report: 0.1 s |
| the leader kept a failure for two intervals, although a newer report omitted it | 2 s more | a report replaces the gateway's list |
| the worker's next report, because those before were ignored | up to 2 s | a report of the last interval counts once the worker is reachable |

Method: `chunksched dev --workers 12 --gateways 4 --set cycle=1s`, with queries of every chunk through every gateway. A worker is killed and restarted after 8 to 10 s,
12 times in a run. The time is from its start until `node list` shows it alive, reachable and reconciled. The builds ran side by side, and no query failed.

| | runs | median | range |
| --- | --- | --- | --- |
| before | 4 | 6.8 s | 2.2 to 9.0 s |
| + the leader's two changes | 3 | 3.9 s | 3.2 to 4.9 s |
| + the gateway's early report | 3 | 1.9 s | 1.2 to 3.1 s |

The registration and the inventory take a commit each, so 1 to 2 s is the minimum.

Not chosen: ignoring the gateways after a restart. A worker that they cannot reach would count toward a floor meanwhile.
A registration did clear their failures, which probably explains the three returns within 3.1 s before the change. With the leader's faster verdict, a test showed an unreachable worker as alive, so the failures now outlast a restart.

Not changed: gateways probe a dead worker only every 16 heartbeat intervals. By the code, one that returns after `repair_delay` can stay dead for that long.
