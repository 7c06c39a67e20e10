# A queue timeout in place of the overload detector

## Problem

The [third gate](admission.md#the-third-gate) guesses whether a queue will drain. Rows 36, 42 and 43 of the known issues of 43b8777 are its wrong guesses: a passing excess and a lasting one start as the same input. The plan was to promise only that a query waits at most `--queue-timeout`, and to delete the detector, the overtaking and the refusal debt, provided that the open-loop runs got no worse.

**They got worse, so the detector stays, and `--queue-timeout` only bounds the wait.** [patches/queue-timeout-only.patch](patches/queue-timeout-only.patch) has the other gate, without its tests. Its environment variables select the variants.

## Measurements

The audit, schedulers and workers were those of `43b8777`, with seed 1; the runs marked † had this release's workers. Most variants ran at the same time as `43b8777`, on separate cores of a 32-core VM. Other work kept the load average between 34 and 120, so the figures show only large effects. "Late" is over a second after `max_query_duration`.

| gate | `overload`, 5,000/s: answers; median; late | `silences`, 1,000/s on four cores: answers; avoidable failures |
| --- | --- | --- |
| `43b8777`, four and three runs | 26,000 to 39,000; 0.1 s; 0 | 20,100 to 20,700; 0 to 16 |
| refuse after 0.5 s | 17,400; 0.6 s; 0 | 12,400; 729 |
| refuse after 1 s | | † 12,900; 347 |
| refuse after 5 s | † 68,000; 19.5 s; 170,962 | |
| the same, and at once if the queue is too long for that | 20,200; 3.5 s; 7,669 | 17,400; 489 |
| after 0.5 s, start the query if CPU time is idle, and else refuse | 34,800; 0.6 s; 0 | 14,600; 3,025 |
| the same after 1 s | † 38,100; 1.1 s; 791 | † 16,700; 1,682 |
| the same after 2 s, with the refusal at once | 37,700; 1.8 s; 3 | 16,000; 2,930 |
| the same after 5 s, without it | | † 18,900; 1,006 |

In `surge`, the timeout of 5 s had 9,758 late answers and 1,322 avoidable failures. `43b8777` and the timeout of 0.5 s had none. At CI's low rates, neither of those two timeouts failed a query in `silences`, `partitions` or `stalls`.

## Why

- **A long timeout does not bound the client's wait.** Each queued query holds a connection, so an open-loop client needs its rate times the timeout. New connections are throttled, because they cost more than an answer, and the excess waits in the kernel, where no timeout applies.
- **A short timeout discards the backlog of an outage,** which could have been served in time.
- **Wrong guess: start a query at its timeout if CPU time is idle.** That looked like a replacement for the overtaking too. But the whole backlog then runs at once when the workers return, and much of it times out. The second gate had already shown that.

The two loads need different timeouts, and only the growth of the queue tells them apart. A rule for that would be a fourth controller.

## The gateway as shipped

It ran beside `43b8777` with swapped cores, at load averages of 50 to 220. Each cell has the complete answers, and in parentheses the avoidable failures.

| scenario, queries/s | `43b8777` | this release |
| --- | --- | --- |
| `overload`, 5,000 | 9,100; 17,100; 30,700 | 16,600 (15,054); 18,800; 29,800 |
| `silences`, 1,000 | 19,500 (11); 19,800 (1); 19,600 | 19,000 (1); 19,900; 19,500 (1) |
| `pauses`, 1,000 | 21,100 | 20,000 (13) |
| `surge`, 500 | 16,300 | 17,400 |
| `flood`, 150 | 36,800 | 40,300 |
| `stalls`, 700 | 25,500 | 26,000 |
| `restarts`, 200 and 1,000 | 7,300; 34,500 | 7,600; 34,300 |
| `partitions`, 200 and 1,000 | 5,600; 27,000 | 5,800; 27,100 |

- The 15,054 are `stale_snapshot`: a starved gateway lost its [lease](lease.md) of 3 s, and that audit sends no `allow_stale`. `43b8777` marked 2,624 responses stale in the same run.
- At that load, both had late answers in the first two runs of `overload`, and uneven goodput in `overload` and `flood`.
- `downloads` has no valid pair. A full disk ended one run of it, and one of `stalls`, whose partner `43b8777` had 803 avoidable failures. In the second pair, neither build completed a download.
