# The data path

## Problem

Fathom's load is 40,000 rows queries/s of 4 KiB. On one 32-core machine that leaves 800 µs of CPU for each, at 100% utilization.
The first run of `fleet-1000.yaml` took 320 µs in workers, 270 µs in gateways and 70 µs in the harness.

The work itself is small: two loopback exchanges, 4 KiB encrypted and decrypted once (about 1 µs each at 4 GB/s), and one or two blocks read and checksummed.
nginx does a gateway's share in 40 µs on a quiet machine of this kind. So the cost was overhead, and `perf record -g` showed where:

| share | of | cause |
| --- | --- | --- |
| 24% | an overloaded gateway | Dials. `http.Transport` closes the connection of a cancelled request, so each hedge cost a handshake, and load caused hedges. |
| 19% | an overloaded gateway | The Transport's read and write goroutines, including their system calls. Each attempt had a third goroutine. |
| 19% | a worker | The runtime's monitor thread. The first system call after an idle period wakes it, and it then polls every 20 µs. |
| 17% | a worker; 30% of a lightly loaded gateway | `findRunnable`: threads that are woken for a second processor, find nothing and sleep. |
| 9% | a worker | Row lookup: three reads, and up to 64 rows parsed. |

## Conditions

Every figure here comes from 12 cores of a 32-core AMD EPYC VM whose load average was 290 to 790, from other tests.
CPU time for each request was two to four times that of a quiet machine, and varied by 30% between runs. Variants therefore ran at the same time or in short
alternating rounds. Context switches were steadier than CPU time. Differences below 10% are not resolved.

## Each change by itself

A lightly loaded fleet: `bench` with 12 workers, one gateway and 500 queries/s. Each variant lacks one change. Cells are three runs.

| variant | worker µs/query | worker switches/query | gateway µs/query |
| --- | --- | --- | --- |
| all changes | 214, 273, 233 | 2.2, 2.1, 2.0 | 349, 471, 377 |
| without `rawio` | 240, 316, 283 | 3.8, 3.8, 3.4 | 395, 466, 434 |
| without `runtimetuner` | 284, 276, 265 | 3.3, 2.5, 2.7 | 394, 409, 376 |
| without the one-read row window | 241, 273, 238 | 2.2, 2.1, 1.9 | 380, 427, 392 |
| without merged writes | 233, 270, 242 | 2.3, 2.2, 2.0 | 372, 454, 389 |

The gateway waited for cores in these runs, so `runtimetuner` mostly left it parallel. In an earlier run on one processor it took 234 µs against 329 µs, but was saturated (see below).

A saturated gateway on one processor, in 13 alternating rounds of `benchmarks/proxies cost`. These steps are cumulative.

| step | requests per CPU-second: median (worst to best) | of nginx |
| --- | --- | --- |
| before | 3,550 (2,360 to 6,770) | 0.32 |
| own pool, exchange on the caller's goroutine | 5,730 (3,970 to 8,250) | 0.51 |
| merged writes | 4,920 (4,100 to 8,630) | 0.44 |
| `rawio`, no context for a single chunk | 6,590 (4,870 to 10,910) | 0.59 |
| `GOGC=400`, now the default for a small heap | 7,310 (5,900 to 14,010) | 0.65 |
| not kept: a bare fasthttp server before the router | 10,320 (8,450 to 14,180) | 0.92 |
| nginx | 11,210 (3,680 to 18,540) | 1 |

Merged writes and the row window show no gain beyond the noise on 4 KiB answers. They stay because they remove system calls, which can be counted:
one write for two (five on a young TLS connection), and one read for three. Large answers gain from 128 KiB reads and writes together, which were not separated.

## Choices

- **An own connection pool, at first with net/http's message codec.** The first attempt runs on the caller's goroutine until the hedge delay, and only then moves to its own.
  The header is awaited with `Peek`, so that move loses no byte. Without a reading goroutine, a connection that the worker has closed is found at its next use, and the request is repeated once.
- **A losing attempt finishes.** Reading up to 64 KiB is cheaper than a handshake.
- **HTTP/1.1 stays.** HTTP/2 would bring back a reading goroutine for each connection. It was not measured.
- **net/http stayed as the server at first.** The fasthttp prototype had no routing, parameter checks, metrics, streaming, disconnect detection or HTTP/2, so 0.92 is an upper bound.
  Keeping those needs an adapter that runs each handler as a coroutine and watches the socket. It was built later: see [The fast path](#the-fast-path).
- **One processor for a lightly loaded process.** The price is that a burst, or the verification of a download, shares one thread with queries for up to 500 ms.
  Setting `GOMAXPROCS` also stops the runtime from following later changes of a cgroup's CPU limit.

A gateway with 2,500 queries/s uses 0.7 cores in parallel, and so stays parallel, although one processor would probably serve that load for less.
The thresholds were not tuned for it.

## Wrong guesses

- **CPU use as the measure of load.** On the oversubscribed machine, a gateway's one thread got 0.23 cores and was saturated, but looked idle: its median latency was 590 ms, against 30 ms with two processors.
  The load now includes the time that threads wait for a core. One `hot-chunks.yaml` run before that fix, beside a benchmark on the same cores, stalled for 10 s and had 297 avoidable failures, all timeouts in the harness; this is the probable cause.
- **GC with tiny heaps as a main cost of workers.** Allocation and collection are under 10% of a worker. Page faults (1.5 a query) looked large, but fall to 0.1 once the heap has reached 4 MB.
- **`GOMAXPROCS=32` in 1,000 processes.** `bench` already set 2. The second processor alone causes the wake-ups.
- **Aggressive health checks for HAProxy.** With checks every 250 ms to 1 s and a 100 ms timeout, it spent its thread on handshakes and marked healthy workers down. That would have flattered the gateway.

## The tail of the full fleet

`fleet-1000.yaml` had a p99 of 29 ms on an idle 32-core machine, against a target of 10 ms. A temporary trace recorded the scheduled, send and end time of each query,
and grouped those above 10 ms by 100 ms window and by gateway. The runs were shortened to 45 s, with all faults, on a VM that ran nothing else.

| cause | evidence | change |
| --- | --- | --- |
| The workers' heartbeats | Slow queries came once a second, at a fixed phase, on all gateways, and after their send. One barrier woke all 960 workers and their proxies at once. | A scheduler spreads them over an eighth of the interval. The period is gone from the trace. |
| No spare cores | At 24 of 32 cores, a run in which the host withheld four had a p99 of 133 ms. | The fast path, and a harness on a third of the processors: 20 cores. |
| The harness's idle threads | They spin, and collect garbage on every idle processor. | The same limit. By itself: 139 to 100 µs a query, p99 4.0 to 2.5 ms (one run each). |
| The leader's crash | 4,000 to 5,000 slow queries within a second, as its nodes reconnect. | None. It is 0.25% of a 45 s run, and so sets the p99.9. |

The recorder also sorted each second's latencies, and grew one slice, under the mutex that every query takes. That was fixed from reading the code, and not measured alone.

Not causes: cold TLS connections and the paused or crashed workers (a few hundred slow queries at most, at their times), downloads (chunks of 256 kB and 1 MB gave the same p99),
and the load generator's own delay (p99 1.5 ms).

Removing one change at a time, one run each, with 256 kB chunks and the first fast path:

| variant | worker µs | gateway µs | p99 ms | cores withheld by the host |
| --- | --- | --- | --- | --- |
| all changes | 182 | 206 | 3.6 | 1.0 |
| no fast path, and so no merged writes | 305 | 256 | 60 | 0.5 |
| heartbeats not spread | 203 | 192 | 63 | 7.4, which makes this run void |
| gateways on one processor (an earlier run; 175, 199 and 2.5 ms without) | 166 | 144 | 2.6 | 0 |

So the gain of the spread by itself is not resolved. It adds up to an eighth of an interval to the delay that the planner sees for a worker.
One processor would save a gateway 55 µs, but its p99.9 was 25 ms against 15 ms, so `runtimetuner` kept its thresholds.

The slowest of 60 corrections took 8.9 to 10.4 s in four of six runs after these changes, and 4.1 to 4.2 s in two; before them, 4.3, 4.3 and 7.9 s.
The median was 3.9 s in all. A download on a crashed or paused worker would explain it, but the cause was not established.

## The fast path

Plain `GET` and `HEAD` requests bypass the server of net/http. Any other request moves its connection there, with its bytes, so bodies, HTTP/2, malformed and slow requests
keep net/http's handling, and there is one handler. Tests compare both paths' responses, and a fuzz test both parsers.

| design | 4 KiB requests, as a share of nginx's | worker µs in the fleet | gateway µs in the fleet |
| --- | --- | --- | --- |
| net/http | 0.61, 0.61, 0.67 | 199 to 214 | 236 to 263 |
| commit `dbd8728`: fasthttp's parser, with an own loop and response framing | 0.83, 0.85, 0.94 | 180 to 185 | 203 to 209 |
| chosen: fasthttp's server, with the handler as a coroutine | 0.75, 0.79, 0.80 | 191 to 199 | 205 to 213 |

The own loop was faster, but was an HTTP implementation to maintain. Both rows include the pool's change to fasthttp's codec, which was not measured alone.

- **Disconnects.** One timer starts a read for the requests that are running after 500 ms. At 100 ms, timer wake-ups were up to 9% of a worker's profile.
- **The write deadline** is set by that timer too. With a reused `http.Request` that gained 7% (15 rounds), which is within the noise.
- **`writev` for large answers** instead of one copy: -6% and +4%. Not kept.
- **What remains.** With the own loop, a saturated gateway spent 51% in system calls and 8% in TLS and its buffering, and no other function took over 2.5%.
- **Wrong guess:** that parsing was most of a worker's cost. A worker with 40 queries/s runs everything on cold caches, and the fast path saves it under 10%.

## A slow worker in mid-stream

A fixed minimum rate would abandon every volunteer with a slow uplink. So a read compares instead: after half a heartbeat interval of waiting, it moves to a replica that is expected to be four times as fast.
An untried replica is expected to have the gateway's typical throughput, and a tried one what this read measured, so equally slow replicas are each tried once.
Slow clients inflate the typical throughput, because their bytes are already buffered. The effect is a needless move, within the hedge budget; it was not measured.

## Hot chunks

`scenarios/extra/hot-chunks.yaml` moves popularity three times. A transfer takes 3.6 s and a heartbeat 1 s, so the target of 7.2 s leaves 3.6 s for detection. In Fathom's fleet it leaves 36 s.
The load needs 15 replicas of the hottest chunk. Each row is one run.

| counting window | seconds until 14 or more replicas are listed | most replicas | overload failures | MB moved |
| --- | --- | --- | --- | --- |
| two heartbeats, evaluated once a heartbeat | 9.2, 8.6, 7.6 | 20 | 298 | 308 |
| one heartbeat, evaluated twice a heartbeat | 6.0, 6.2, 6.2 | 39 | 97 | 582 |
| one heartbeat only after the hottest version changes (chosen) | 6.2, 7.0, 9.3 | 20 | 129 | 379 |
| the same, at load average 67 | 5.6, 5.6, 6.2 | 20 | 298 | 322 |

The failure counts vary too much to show a gain. The short window reacts first, but takes every burst after a stall for demand, and extra replicas shrink only after five repair delays.

## A fast path that wrote HTTP

The first fast path had its own request loop, status line and chunked encoding, which the target excludes. f8a898e replaced them by `fasthttp.Server` and a coroutine for the handler. The faster version is in commit dbd8728.

## Faulty workers at a gateway's peak rate

The earlier comparison had 200 requests/s and 80 ms of worker delay, and showed a p99.9 1.9 times better than both proxies'. Three attempts at a higher rate were void, because HAProxy's one thread collapsed under its TLS handshakes, and the waiting requests then used up the benchmark's 20,000 file descriptors:

| requests/s; worker delay; try timeout | outcome |
| --- | --- |
| 2,500; 5 ms; 50 ms | Both proxies failed most requests even without a fault. The gateway's client failed 437 of 112,000, with no cause recorded, while the benchmark was at its descriptor limit. |
| 1,000; 10 ms; 150 ms | HAProxy failed 96% without a fault. The gateway and nginx failed none. |
| 2,500; 10 ms; 100 ms, with a ramp and `maxconn 4` | HAProxy's p99.9 was 31, 100 and 163 ms for no fault, killed and paused workers, against the gateway's 58, 29 and 25. It collapsed at the first slow workers. Later failures of the other two frontends include `too many open files` in the benchmark. |

I did not find a configuration of HAProxy that survives this rate on one thread, so the documented comparison is with nginx.

## Faulty workers at 960

With 40 workers a frontend learns of a fault within a few requests. The main job has 960, so the benchmark got `--workers` and Zipf traffic. All runs had five cores, 60 to 70% busy, of a VM at load average 40 to 190.
Frontends are now measured in turn, and the client has at most 256 connections: without that limit, a backlog took the file descriptors that the links need.

nginx with 48 paused workers, one round for each cell:

| configuration | try timeout | p99 / p99.9, ms |
| --- | --- | --- |
| an upstream for each worker, P-384, unlimited client connections | 20 to 100 ms | most requests failed in all rounds but one, which had 40 / 114 at 100 ms |
| the same, 256 client connections, 3 s connect timeout | 50 ms | 107 / 3,033 |
| an upstream for each chunk with `least_conn`, X25519 | 30 ms | 42 / 58 |
| an upstream for each worker, X25519, `max_fails=1` | 25 ms | 18 / 44 |
| **the same, `max_fails=2`** | 15 ms | 1,532 / 1,661 |
| | **20 ms** | 17 / 33; 1,331 / 1,394; 477 / 654; 21 / 37 |
| | 30 ms | 268 / 317 |
| | 40 ms | 52 / 72 |

With 40 workers, the p99.9 for paused and slow workers was 16 and 33 ms at a timeout of 20 ms, and 16 and 16 ms at 50 ms. An upstream for each chunk had 32 ms and 39 failures, and 62 ms.
So the earlier result, a p99.9 half of nginx's for slow workers, came from a weak configuration: failure counts for each chunk, and a timeout of 100 ms.

- **Wrong guess: nginx's retry structure caused its collapses.** Four variants changed nothing. A profile showed that the machine's OpenSSL configuration prefers P-384: a cold nginx used 0.55 cores with it, and 0.25 with X25519.
  That may also explain HAProxy's collapses above; HAProxy was not tried again.
- **Garbage collection on one processor.** With 960 workers the gateway's live heap is 27 MB, and a mark phase takes 62 to 91 ms. The largest bursts of slow queries coincided with them.
  Without a fault, the p99 was 97, 199, 219 and 118 ms on one processor, and 121, 146, 82 and 36 ms on two. That does not resolve whether `runtimetuner` should leave a gateway two.
- **A cold pool.** Before the pool had a dial budget, a step to 2,500 requests/s made 2,900 handshakes in 6 s, and raised the hedge delay to 3.9 s. The benchmark now ramps its load, so it does not measure this.
- **A void run.** At `aac0516`, with a timeout of 40 ms, other work shared the five cores. Even without a fault, the median reached 1.5 s for the gateway and 10 s for nginx. The gateway failed no request, and nginx up to half.
  The run at `a804285` was stopped in its third round, after the gateway's healthy case (142 / 182 ms).

## What is left at 4 KiB

- **Profile-guided optimization**, with the profiles of a saturated gateway and a worker: 13,977, 15,075 and 12,778 requests per CPU-second, against 14,133, 15,172 and 12,580 without (medians of 31 alternating rounds; nginx 18,183, 21,539 and 17,910). No gain, so not kept.
- **System calls.** The gateway makes two `sendto` and four `recvfrom`, of which two find nothing. nginx makes two writes, three reads and a `getsockopt`.
  All four reads together are 7% of the gateway's time. Skipping the empty ones was not built: Go's poller clears the readiness flag before each read, so a wait without a read could miss an answer.
- **Not built, because each is below the noise:** fewer deadline updates (1.7% of the profile), and no normalization of response headers (1.4%).

## The fleet before and after the fast path

"Current" is the build with fasthttp's server (f8a898e and the commits after it).

`chunksched bench` on `scenarios/fleet-1000.yaml` (960 workers, 16 gateways, 40,000 queries/s), shortened to 15 s of warmup and 45 s of measurement with all of its faults.
Nothing else ran on the VM. Cells are three runs of 1.8 million queries, each timed from its scheduled start. No query failed or was wrong.

| version | worker µs/query | gateway µs/query | harness µs/query | p50 ms | p99 ms | p99.9 ms |
| --- | --- | --- | --- | --- | --- | --- |
| current | 199, 197, 191 | 212, 213, 205 | 103, 102, 100 | 0.85, 0.85, 0.80 | 3.8, 2.8, 2.5 | 27, 28, 23 |
| commit `6c5dc62` | 214, 199, 199 | 236, 262, 263 | 114, 134, 134 | 2.84, 1.32, 1.27 | 133, 11.8, 9.5 | 289, 40, 38 |

In the first run of `6c5dc62`, the host withheld about four cores. The limit for 40,000 queries/s on 32 cores is 800 µs in all.
A saturated gateway needs about a third of its cost here; the rest is thread wake-ups and cold caches.
At least four fifths of the queries above 10 ms follow the crash of the leader, when its nodes reconnect at once on the same cores.

## 960 workers on five cores

Two rounds at a804285, in the columns of the documented table, which was then repeated on 16 cores.

| workers | fault | gateway p99 | gateway p99.9 | extra reads | nginx p99 | nginx p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| 960 | none | 79, 136 | 103, 162 | 0.9% | 849, 307 | 897, 367 |
| 960 | killed | 40, 43 | 55, 86 | 1.3% | 269, 589 | 342, 655 |
| 960 | paused | 71, 95 | 94, 137 | 1.0% | 477, 21 | 654, 37 |
| 960 | slow | 49, 38 | 67, 59 | 1.3% | 277, 26 | 345, 43 |

## Beside nginx, after admission

One round with 960 workers at 0c5a0d8, on 15 cores of a busy machine. The gateway's p99.9 and nginx's, in ms: healthy 19 and 19, killed 48 and 19, paused 73 and 55, slow 53 and 32.
No request failed, and extra reads were at most 1.4%. The earlier lead with slow workers did not recur; one round cannot tell a regression from noise.
