# Dry runs

## Problem

`plan` must predict bytes, time and peak fill on the live state, without stalling the leader and without a second placement algorithm.

## Options

| option | verdict |
| --- | --- |
| A formula over totals | not built: it misses operators, fragmentation and the planner's band, and drifts from the planner |
| The real planner on a copy, in the leader | not built: doubles the leader's memory and competes for its CPU |
| The real planner on a copy, in the CLI | chosen: the leader only streams a copy-on-write checkpoint, as for a backup |

The price is that the forecast uses the CLI's planner, which may be another version than the leader's.

The copy's cycle is lengthened to 1/16 of a typical transfer, and an idle cycle to 1/128 of the idle time. Only workers with work are visited.
At 2,000 workers and 200,000 chunks, adding 20 workers takes 0.34 s (5,660 moves, 3.0 virtual hours), adding 200 takes 2.0 s, and draining 20 takes 0.21 s.

## Against real processes

Eight `dev` workers at 500 kB/s, 30 chunks of 1 MB, a 10 s retention; two workers drained. One run each.

| heartbeat_interval | figure | forecast | real |
| --- | --- | --- | --- |
| 2 s | drain bytes | 22 MB | 22.05 MB |
| 2 s | until the workers are empty | 18.5 s | 24.7 s |
| 2 s | fullest worker at the end | 75% | 80% |
| 250 ms | drain bytes | 23 MB | 23.00 MB |
| 250 ms | until the workers are empty | 20.4 s | 19.7 s |

Ideal workers report every cycle. The likely cause of the first run's gap is that a chunk took one heartbeat, so the planner saw progress late; the second run fits that.
The second forecast also had one balance move at 55 s, after the real run was stopped.

## What it found

The first `plan` on a deployment with one 25-byte chunk never ended. The planner's test for a useful move had an absolute tolerance of 1e-9, more than that chunk's share of
a 200 GB disk, so it moved the chunk back and forth once per retention. The tolerance is now relative. The forecast stops with an error after ten moves per replica,
and a property test runs it on random mixed fleets.
