# Fitting the full-length failure tests into CI

## Problem

CI took 29.7 minutes. The full-size tests of F1 to F3 have one thread each, and every later step waited for them. F2 and F3 still ran in parts for only 45 minutes, because F2's nine hours would have taken about 25.

## CI

The full-size tests now run beside all other steps, and the linters and the release build beside the other simulations. The tests with timeouts in real time keep their order, and each step prints when it has finished.
The chaos run could overlap the linters on cores of its own, and e2e could run more tests at once. Neither was tried, because both risk failures that depend on the machine.

## The simulator

F2 has a million events in each simulated minute, at 2 to 4 µs each. No function has over 4% by itself: each event touches a worker whose memory has left the cache.
These are CPU seconds for F2's first five minutes, side by side on a machine with a load average of 60 to 190, where equal runs differ by up to 7%. Each row has its own baseline.

| change | before | after | kept |
| --- | --- | --- | --- |
| a peer's uploads wait in one queue, where each had polled; a holder is looked up once for each part; a join caches its next part and whether it holds any; a proof's size is summed by subtrees | 21.5 | 17.6 | yes |
| a flat hash table for each disk; a report is measured once; the operators' rates are cached | 16.1, 16.2 | 15.6, 16.0 | yes |
| the planner sorts a heap of destinations only when it is searched | 15.6, 16.0 | 14.7, 15.7 | yes |
| paced downloads, which were built for another purpose, and have 14% fewer events | 15.3 | 13.7 | yes |
| profile-guided optimization | 16.1, 16.2 | 15.4, 16.1 | no |
| `GOGC=400` | 16.1, 16.2 | 15.3, 16.0 | no |

The second and third rows leave the report identical. The parts of the first were not timed by themselves; their shares of the profile were about 6%, 4%, 5% and 2%.
On an idle machine the first row took 15.5, 13.8 and 14.7 s against 19.8, 17.8 and 17.9 s, with the preload. A later single run of the first and the last build gave only 17.3 against 15.6 s, so the total gain is between 10 and 35%.

**Wrong guess.** The flat table replaced lookups that had 5.5% of the profile, and gained about 2%, which is within the noise.

Two threads, for the scheduler and for the workers, were rejected by calculation. They could overlap only within the delay of a commit, which is 1 ms of each 100.

## Result

All five full-size runs passed at 30bbb44f. F2 in parts split 35,088 of its 39,872 corrections, had a correction p99 of 38.7 s, and used at most 17% of the free space for parts.
It took 55 minutes at low priority on the overloaded machine. On an idle one it should take 18 to 20, which is extrapolated from five simulated minutes, and makes it about as long as the rest of CI.
That rest took 22.1 minutes in one run on the overloaded machine.

That extrapolation was wrong. On the idle machine the rest of CI took 16.6 minutes, and F2 in parts was still running after 28. So CI again runs it for 45 simulated minutes, and `-full-f2` selects its whole length. F3 in parts, and both without parts, stay at full length.
