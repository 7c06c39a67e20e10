# A large change that loses a worker

## Problem

In `fathom-edits`, 2,000 edits at once took 137 s with parts and 25 s without, with 1.55 times the origin's bytes.

**Wrong guess: parts were the cause.** Those were single runs with different losses. With equal seeds, the change took 156, 43 and 25 s with parts, and 155, 43 and 25 s without.
It had no parts in either: 76,000 descriptions exceeded the limit of 4,096.

The change has a replica on 95% of the workers, and one leaves each minute. Each missing holder cost a whole transfer of 42 s, during which the next could leave.
The second loss gave all 2,000 chunks a spare: 1 TB from the origin for a change of 90 GB. The spares took 93 s, longer than the replacements that they were to cover.

## Changes

Six simulated minutes of that scenario; seeds 1 and 2.

| | the change, s | slowest other edit, s | chunks split | origin, GB |
| --- | --- | --- | --- | --- |
| before | 156; 43 | 12.7; 10.1 | 11; 11 | 1,114; 109 |
| up to 131,072 descriptions, and a loss that parts replace earns no spares | 24; 23 | 18.3; 14.7 | 90; 87 | 241; 239 |
| and the change's own builds do not count as a wait; backlogs in bytes | 24; 24 | 4.3; 4.4 | 20; 14 | 126; 114 |

The second row split every chunk at the end of a long queue of builds. That gained nothing, because the leader's checks of 2,000 objects take 22 s.
It also counted seconds of builds as bytes of backlog, so a single edit during the change found parts too slow.

A change takes at most half of the descriptions that remain, so large ones leave some for corrections. The cost is up to 11 MB in the log and the archive. That was not timed on real processes.

Without parts, as for engine datasets, a spare still costs a whole transfer. A change of patches now needs one more loss for each halving of its bytes. Only a unit test covers that.

Not built: coarser parts for a large change. A manifest is hashed before the change's size is known, and hashes of parts cannot be merged.

## Corrections after a large publication

The publication of 100,000 chunks marks 200,000 versions for review. A step reviews 4,096 in order of arrival, so every correction waited behind them.
Versions for which a small change waits now have their own queue. With 3,000 workers and a tenth of `dense.yaml`'s chunks, in one run each, the slowest append took 4.0 s instead of 15.5 s,
and the change 103 s instead of 99 s.

Two delays remain there. A correction of a key in the pending change waits for that change. And one that starts within 7 s of the loss of a tenth of the fleet
probably has a replica on a lost worker, which is overdue only after 1.5 heartbeats of 5 s: it takes up to 9.7 s.

A tenth of `dense.yaml`, with 300 workers, had a correction p99 of 3.5 s and a repair p99 of 1,929 s in one full run. Its large change took 94 to 96 s on three seeds,
and 135 s on one in which a worker's repair came first. That repair takes a tenth as long in the full fleet.
