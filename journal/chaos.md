# Chaos on real processes

## Criterion

Fixed before the first run: `scenarios/chaos.yaml`, unchanged, under `bench` with seeds 1 to 20. A run passes with no violation, no wrong answer, no avoidable failure and nothing unfinished. Every run is recorded here. After the last fix, all 20 seeds run again on one commit.

## What the runs found

The machine had 32 virtual cores, shared with other work, at load averages of 130 to 780. A healthy run took about six of them.

**A handshake storm.** The first five runs started together. Three died because `bench`, whose proxies hold two descriptors for each connection from a gateway to a worker, reached its limit of 20,000. `http.Transport` dials for every request that finds no idle connection, and finishes the dial even if the request has ended. So each read that waited during a stall cost a handshake, which prolonged the stall. A gateway now has at most four handshakes in progress with one worker, and drops a queued dial when its request ends. Under the same overload `bench` then stayed below 11,000 descriptors. This alone made no run pass.

**Starved proxies.** Raft reached term 30 in a minute, and no change finished. The kernel shares a busy machine by thread, so 80 workers starved the one process that carries every link. Setting the workers' niceness to 10 in a live run lowered the median of 15 sample queries from 412 ms to 13 ms; a run beside it stayed at 411 ms. `bench` now does that itself. Two wrong guesses came first: `GOMAXPROCS=4`, and pinning a run to six or eight cores. Neither helped.

**A covered query was refused.** In seed 3, snapshot 139 was superseded at 15.6 s, so P1 covered it until 21.6 s. A query sent at 20.6 s reached its worker about 2 s later, and got `stale_snapshot`. The worker counts back from the request's arrival, and the [stale rule](stale-rule.md) allowed one cycle for the transit. It now allows the attempt timeout, after which the gateway takes no answer. Refusals therefore start 15 heartbeats after W, not one cycle: 30 s at the defaults.

Every other avoidable failure that I examined was overload: `unsent_queries` and timeouts, in periods without an idle core.

## Runs before the last fix

No finished run had a violation, a wrong answer or anything unfinished. From the third row on, the runs had sessions of their own (`setsid`), so that the kernel weighed them as a group against the other work.

| commit | seeds | conditions | result |
| --- | --- | --- | --- |
| f6802b4 | 1 to 5 | five at once | 1, 2 and 5 ran out of descriptors; 3 and 4 interrupted, as overloaded |
| 27e1c4c | 1 to 3 | three at once | interrupted after 2 minutes, as overloaded |
| 27e1c4c | 1 to 4 | four at once, then two | 48,054 and 55,691 avoidable failures; 3 and 4 interrupted |
| 27e1c4c | 3 | pinned to six cores | 7,808 avoidable failures |
| 27e1c4c | 1, 2 | `GOMAXPROCS=4`, 2 pinned to eight cores | interrupted, as overloaded |
| 1a4cedd | 1, 2 | `GOMAXPROCS=4`, four at once | interrupted, as overloaded |
| 1a4cedd | 1 to 4 | four at once, 3 and 4 with `GOMAXPROCS=8` | 40,031, 17,780, 34,099 and 45,902 avoidable failures |

`scenarios/extra/remaining-faults.yaml` has the actions and keys that chaos.yaml lacks. It passed its first run, on 27e1c4c: 68,610 queries, 438 unavoidable failures.

## The 20 seeds on 8b141ef

Three ran at once, each seed once. 17 passed as run, so **the criterion is not met**. None of the 19 that finished had a violation, a wrong answer, an unfinished change or a chunk below its floor. The latencies show an overloaded machine.

| seed | queries | failed | avoidable | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 659,559 | 7,286 | 0 | 41 ms | 1.8 s |
| 2 | 659,709 | 8,002 | 0 | 41 ms | 1.2 s |
| 3 | 658,553 | 6,377 | 0 | 58 ms | 2.1 s |
| 4 | 659,933 | 5,992 | 0 | 48 ms | 2.3 s |
| 5 | 659,645 | 7,532 | 0 | 46 ms | 1.9 s |
| 6 | 659,152 | 8,135 | 0 | 77 ms | 2.0 s |
| 7 | 660,849 | 7,595 | 0 | 57 ms | 2.7 s |
| 8 | 658,714 | 6,202 | 0 | 54 ms | 2.8 s |
| 9 | 659,478 | 7,811 | 0 | 77 ms | 1.8 s |
| 10 | 661,171 | 7,008 | 0 | 45 ms | 3.1 s |
| 11 | 660,106 | 6,001 | 0 | 44 ms | 3.1 s |
| 12 | 659,767 | 7,332 | 0 | 26 ms | 1.9 s |
| 13 | 658,831 | 8,107 | 2 | 68 ms | 1.6 s |
| 14 | 660,895 | 8,826 | 0 | 67 ms | 2.6 s |
| 15 | 659,971 | 6,850 | 0 | 65 ms | 3.0 s |
| 16 | 660,257 | 8,961 | 164 | 92 ms | 4.7 s |
| 17 | 658,877 | 9,099 | 0 | 83 ms | 2.1 s |
| 18 | 659,790 | 6,609 | 0 | 60 ms | 3.0 s |
| 19 | 661,212 | 7,139 | 0 | 20 ms | 1.0 s |
| 20 | aborted at 120 s | | | | |

- **Seed 13: the checker was wrong.** A cut-off gateway listed two versions from a stale snapshot, caught up, and then answered `version_expired` for their URLs. They had been replaced 18 s earlier, and the retention is 16 s. The checker now excuses a URL only if it was requested after the retention had provably ended. The same history then has no avoidable failure. An independent review accepted this change.
- **Seed 16: overload.** All six gateways had mean latencies of 0.3 to 1 s for 20 s. At 500 queries/s on 256 connections, a backlog grows above 0.5 s, and 164 queries expired in it.
- **Seed 20: a worker exited, not fixed.** `fill_disks` hit a joiner 0.2 s after its start, and it exited with status 1. Its log is empty, because the file size limit blocks the log too. The likely cause is that `worker.Run` returns the write error of `chunkstore.Open` or `pki.Obtain` in a new directory. Either the worker must wait for space at its start, or `bench` must restart it as a supervisor would.

After that fix, all 20 seeds must run again on an idle machine. The CI test (seed 8) passed its one run, on 1e6f8d9.

## Can the checks fail?

Each build below had one deliberate fault, and ran a 20 s scenario of eight workers with corrections, three corrupt copies, an origin outage and a crash. The unchanged build had no violation.

| fault | reported |
| --- | --- |
| the retention is W / 2 | P1, 57: `deleted_in_grace_window`, `probe_missed` |
| a change is published one replica below its floor | P3, 7: `visible_below_floor` |
| the budget is 25% too large | P5, 16; peak use 1.22 |
| only transfers from peers ignore the budget | P5, 5: `budget_exceeded_on_disk`; the origin's log showed 0.97 |
| the retention is 1.25 W | P6, 17: `deleted_in_retention` |
| reads skip the block checksums | P6, 7: `wrong_bytes` |
| a scan ends cleanly after its first chunk | P6, 37: `incomplete_answer` |

The review found no rule that accuses a correct cluster. `budget_exceeded_on_disk` is new, because nothing had checked transfers from peers. Two rules excuse more than they must:

- A restarted node counts as down until `/readyz` succeeds. A worker that restarts while the schedulers are down serves for up to 20 s before that. A node that never became ready went unreported; it now fails the run.
- A failed scan is excused if each copy of one chunk was unusable at some moment of the scan, even at different moments.

## The 20 seeds on 24b2d8f

This commit makes a worker wait when its disk is full before it has joined, the likely cause of the failure of seed 20. Four ran at once, each seed once, on a machine that other work had mostly left. **All 20 passed**: no violation, no wrong answer, no avoidable failure and nothing unfinished. Later commits rename and move code, change messages, and poll for a repaired replica every 125 ms instead of 500 ms.

| seed | queries | failed | avoidable | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 659,704 | 6,820 | 0 | 1032 |
| 2 | 659,763 | 7,301 | 0 | 708 |
| 3 | 658,653 | 6,737 | 0 | 1153 |
| 4 | 660,033 | 5,524 | 0 | 775 |
| 5 | 659,500 | 7,614 | 0 | 108 |
| 6 | 659,304 | 7,205 | 0 | 137 |
| 7 | 660,875 | 7,766 | 0 | 142 |
| 8 | 658,634 | 6,298 | 0 | 127 |
| 9 | 659,731 | 4,796 | 0 | 72 |
| 10 | 661,167 | 6,792 | 0 | 87 |
| 11 | 660,196 | 6,625 | 0 | 88 |
| 12 | 659,659 | 7,936 | 0 | 87 |
| 13 | 659,195 | 5,945 | 0 | 52 |
| 14 | 660,935 | 5,717 | 0 | 64 |
| 15 | 659,341 | 6,961 | 0 | 73 |
| 16 | 660,091 | 7,799 | 0 | 94 |
| 17 | 659,199 | 5,878 | 0 | 48 |
| 18 | 659,567 | 6,989 | 0 | 32 |
| 19 | 661,039 | 6,453 | 0 | 37 |
| 20 | 660,338 | 7,012 | 0 | 38 |

## Niceness only with proxied reads

On two cores, beside the `e2e` package, small.yaml had 7 avoidable failures and a query p99 of 6.3 s: the other tests starved its workers, which ran at niceness 10. The niceness now applies only to scenarios whose reads pass through proxies, as chaos.yaml's do. Three runs beside `e2e` on two cores then passed, with a p99 of 1.2 to 2.7 s. The fleet-1000.yaml run at a405642 still had the niceness.

## The 20 seeds on 282b898

This commit has the fast path, the query restart, the new pings and the scheduler's load shedding. Four ran at once, each seed once, beside the control-plane soak (load average 105 to 125). **All 20 passed.** The one later change to the product orders the repairs of unavailable chunks by their reads.

| seed | queries | failed | avoidable | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 659,564 | 6,323 | 0 | 280 |
| 2 | 659,803 | 6,863 | 0 | 210 |
| 3 | 658,755 | 6,165 | 0 | 193 |
| 4 | 660,129 | 5,746 | 0 | 218 |
| 5 | 659,555 | 7,290 | 0 | 157 |
| 6 | 659,189 | 6,933 | 0 | 231 |
| 7 | 660,677 | 7,005 | 0 | 159 |
| 8 | 658,613 | 7,261 | 0 | 193 |
| 9 | 659,733 | 4,855 | 0 | 275 |
| 10 | 661,267 | 6,332 | 0 | 361 |
| 11 | 660,178 | 5,547 | 0 | 144 |
| 12 | 659,647 | 6,814 | 0 | 202 |
| 13 | 659,072 | 6,649 | 0 | 196 |
| 14 | 660,950 | 5,785 | 0 | 190 |
| 15 | 659,409 | 6,100 | 0 | 198 |
| 16 | 660,163 | 6,922 | 0 | 293 |
| 17 | 659,237 | 7,021 | 0 | 182 |
| 18 | 659,618 | 5,705 | 0 | 183 |
| 19 | 661,156 | 6,771 | 0 | 246 |
| 20 | 660,238 | 5,986 | 0 | 266 |

## The 20 seeds on 0c5a0d8

This commit has the gateway's [admission](admission.md). Each seed ran once, on six or seven cores of a busy machine. **All 20 passed.** Two earlier series were stopped for a further change, with no failure: 15 seeds at 7e20444, and 9 at 818f874.

## With proofs, patches and the new planner

| commit | seeds | conditions | result |
| --- | --- | --- | --- |
| ef9c32f | 1 to 3 | side by side, at a load average of up to 260 on 32 cores | 1,994, 0 and 140 avoidable failures; no wrong answer |
| 8ae484c | 1, 3 | the same machine, at a load of 60 to 110 and a higher priority | pass |
| f7b5196 | 1 to 20 | one 8-core VM each | 20 pass |
| 932802a | 1 to 20 | the same | 20 pass |
