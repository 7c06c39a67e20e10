# Links and connections in the simulator

## Problem

Only budgets limited throughput, and a range arrived whole after one round trip. That hardly mattered for a download of 36 s. A part takes
one request, so the old model would have shown it arriving from 180 ms away in 0.23 s. It also let the leader hash objects at 19 Gbit/s.

## Model

| question | options | choice |
| --- | --- | --- |
| ranges | the real worker's 16 to 64 in each cycle; one that stands for them | one, with 16 congestion windows. Both give 1.5 to 1.7 s for a cold part at 180 ms, and a test compares them |
| when a range's bytes arrive | at its end; in pieces of a quarter of the budget; in pieces of 1/16 cycle on the link | the last. By calculation the first idles the budget for another 125 ms in each cycle, and measurements show about 50 ms |
| idle connections | the worker's 90 s; 20 s, as is reported of S3 | 20 s, so nearly every part is cold |
| a scheduler's link | shared between streams; one queue for messages, which pass bulk transfers | one queue at first, which is wrong for very large deltas. Streams now take turns in it: see [simulator-scale.md](simulator-scale.md) |

The piece size was chosen with the following measurements known, so they are a calibration. Seconds for 500 MB at 50 GB/h, simulated and (measured):

| origin's delay; link | 2 ms | 90 ms | 180 ms |
| --- | --- | --- | --- |
| 50 ms; 1 Gbit/s | 39.1 (38.7) | 42.8 (42.4) | 46.7 (46.7) |
| 50 ms; 1.5 times the budget | 40.4 (41.2) | 43.3 (45.4) | 47.1 (50.5) |
| 200 ms; 1 Gbit/s | 44.5 (44.2) | | 52.0 (52.1) |

Packet loss, BBR's pacing, CPU time, query traffic on a worker's link and the size of reports are not modelled.

## The run on three sites

| median; worst, s | real, at 74ac32b | simulated, without parts | error |
| --- | --- | --- | --- |
| rewrite | 40.4; 41.4 | 47.7; 47.9 | +18%; +16% |
| edit | 2.3; 3.4 | 2.63; 3.87 | +14%; +14% |
| revert | 1.5; 1.9 | 1.40; 1.65 | -7%; -13% |

That build requested its ranges a round trip early, and had no archive, which explains most of the first row.

**Wrong guess.** I first compared the report's `burst_seconds`, whose worst rewrite was 78 to 114 s, and suspected the new links. The old model gave 73 to 107 s.
The report includes the wait for an earlier correction of the same chunk. So the test counts from each change's first attempt. As in the real run, its leader is at the origin's
site, and an edit first spends 1.5 s in `chunk put`. Without those three adjustments, the worst edit was 3.9 to 4.3 s.
