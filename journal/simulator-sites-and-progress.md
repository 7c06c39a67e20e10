# Sites, partial failures and a progress check in the simulator

## Problem

The simulator had one latency, one range in flight, and no fault that leaves a process running. It checked
convergence only after the faults had stopped, so work that steady churn postponed for ever passed.

## Checking P11

The check runs in every `sim`, whose exit status depends on it, so it must not accuse a fleet that is merely full.

| option | result |
| --- | --- |
| a fixed deadline for each kind of work | not built: any deadline fails a scenario with a long outage or a large backfill |
| count only the intervals in which the promise's conditions held, against a limit from the backlog | chosen. Intervals add up, so frequent failovers cannot hide a stall |
| a fixed bound in scenarios built to satisfy the conditions | also chosen, in `TestProgressDuringFaults`. The first check passes trivially when its conditions never hold; this one cannot |

Wrong guesses:
- A deletion was due one retention after the copy was unlisted. A worker that returns from the dead has its copies retired anew, which gave 3 to 11 false violations in four scenarios of Fathom's size.
- A deletion was identified by its version. A version that is moved repeatedly always has some copy awaiting deletion.
- The limit followed the peak backlog. Under steady corrections, a stall then raised its own limit faster than time passed: 85 changes waited for hours with no violation. Later work now extends a limit only by the bytes actually moved.
- Any avoidable failure after a forged answer violated P10. The honest replica may have been overloaded.

## P5 and pipelined downloads

The worker's first rule took 15/16 of the lowest measured response delay as a lower bound of the next. With random
delays that broke P5 in 493 of 800 seeds, by up to a whole budget. Passing the jitter-free delay to the core would have
hidden this, and a real worker cannot know it. The model passes the measured delay, and the worker's rule changed.

## Reads by site

A site that is too small for every chunk must learn its most read thousands from the gateways' reports, and the model
counted only 24 ranks. Preloading the most read chunks would have met the target without testing that, so the preload
ignores popularity. Giving the gateway cores every read took 8.5 s of a 37 s profile (three-sites.yaml cut to 12 minutes).
A report holds 64 versions and breaks ties at random, so the model now passes every repeated read and 64 single ones.

## Memory

With its own state, each scheduler builds its own deltas. `applyDelta` compared their addresses, so every gateway of a
follower built its own snapshots. It now compares checksums. tenfold.yaml, cut to 12 minutes and with a paused leader,
finishes with a peak of 29 GB; each of the three schedulers still needs its own state.

## Speed

CPU seconds of side-by-side runs on a busy machine:

| input | b376605 | e05ec58: sites in the model, earlier worker core and planner | 53a4a63: all new cores |
| --- | --- | --- | --- |
| fathom.yaml cut to 12 minutes | 22, 23 | 25, 28 | |
| cut to 66 minutes | 62, 60, 58 | | 102, 104 |

The profile is flat. A download now takes 2.4 ranges for each cycle's budget, and a range from a peer takes two cores
and an extra event. The largest single item is `proof.GetEncodedSize`, at 6%. An estimate would be cheaper, but P5 would
no longer check that a worker reserves enough for the proof.

## What the property tests found

| fault | found by |
| --- | --- |
| a bad object was downloaded for ever when an operator of the required quorum had no space | convergence |
| a slow download was never replaced once it had been kept one time, or while leaders kept changing | P11 |
| a patched version with one holder never got its root | P11 |
| a cancelled change's deletion took effect through a successor that inherited it | the oracle of overlapping changes |
| three workers without a route to the origin passed one download among themselves | the fixed bound |
| balance moves took the space that a started change needed, and gave it back once it was suspended, for ever. The first diagnosis, a long backoff, was wrong | convergence |
| a fenced cycle of an earlier term was taken for the one in flight, which lost a worker's probe | convergence |
| under `origin_budget`, small chunks were downloaded one at a time | P11 |
