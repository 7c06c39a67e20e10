# Short proofs travel as whole frames on one connection

## Problem

For answers of 4 KiB, a gateway did half of nginx's work for each CPU-second. Profiles showed wake-ups, system calls and HTTP plumbing; hashing and encryption were a tenth.

## Options

The first three are earlier experiments on 43b8777.

| option | result |
| --- | --- |
| a minimal proxy with HTTP/1.1, or with binary frames on pooled connections | 0.9 and 1.05 of nginx, without failover, admission or metrics |
| today's HTTP streams over one connection | 1.2 times 43b8777 with six workers, but 0.9 to 1.1 with 200, where workers lost up to a fifth |
| a minimal pair with shared connections, batches and inline answers | 1.6 of nginx, without flow control |
| frames for every read, with a window for each stream | Not built. Long answers would gain a copy and a handoff, and delay short ones. Workers of 43b8777 need the HTTP client anyway. |
| **frames only for answers of up to 64 KiB** | below |

An answer is one frame, and a connection has 128 slots. So the gateway can always read on, and needs no windows. A worker answers on its reading goroutine if the bytes are [cached](cached-reads.md) and no limit has a queue. Every other frame becomes a request to the HTTP handler, so fair shares, errors and revocation exist once. ALPN selects the protocol, which covers a rolling upgrade in both directions.

## Each change by itself

Queries for each CPU-second, saturated, with six workers. Each factor compares medians of 7 to 21 alternating rounds, on six cores of a busy 32-core VM. Identical builds differed by up to 8%.

| change | gateway | worker |
| --- | --- | --- |
| frames, with inline answers from the page cache | 1.21 to 1.35 | 2.8 to 3.6 |
| `fastpath`'s own loop, for fasthttp's server and a coroutine | 1.10 to 1.14 | |
| 32 MiB of heap growth between collections (idle VM) | 1.04 | |
| not kept: `GOGC=800`, which would multiply a large heap too | 1.04 to 1.06 | |
| not kept: hashing a group's leaves in one pass (2c7f4ed5) | 1.05 to 1.09 | 1.06 |
| not kept: yielding also after a write that had several requests | 1.00 to 1.08 | |

One-pass hashing needs two unexported functions of the BLAKE3 library. A user of package `router` can resolve another version of it, so it was reverted.

## Together

On an idle 32-core VM, with one-pass hashing, against a1e20d2:

| | gateway, queries for each CPU-second | a1e20d2 | nginx | worker, µs | a1e20d2 |
| --- | --- | --- | --- | --- | --- |
| six workers | 18,400; 19,900; 18,600 | 9,800 | 16,200; 18,800; 18,400 | 50; 44; 39 | 184 |
| 200 workers, Zipf, one run | 11,300 | 8,300 | | 178 | 388 |

Without it, the busy VM gave 0.76 to 0.81 of nginx. I blamed the client, whose `net/http` could not saturate a frontend. A lighter client raised the gateway's use from 0.5 to 0.9 cores, but nginx's too. Three runs of c95b26c1 on the idle VM, each the median of 9 or 11 alternating rounds, with [ordinary file reads](cached-reads.md):

| queries for each CPU-second | gateway | 43b8777 | nginx | HAProxy |
| --- | --- | --- | --- | --- |
| 4 KiB | 12,390; 15,790; 18,690 | 8,130; 10,420; 9,990 | 15,850; 16,070; 17,940 | 8,780; 10,610; 12,510 |
| 4 KiB, 200 workers | 9,100; 9,660; 9,750 | 7,630; 6,950; 8,260 | void: 900 µs at the workers suggests a handshake for most queries | |
| 64 KiB | 4,830; 5,190; 4,590 | 5,170; 5,210; 5,100 | 8,130; 8,330; 8,800 | 6,380; 6,620; 6,910 |
| 8 MiB | 80; 85; 82 | 76; 82; 76 | 69; 88; 69 | 68; 78; 74 |

The workers took 87, 74 and 71 µs for 4 KiB, against 214, 183 and 181 µs. Equivalent gateways differed by up to 15%.

At 2,000 queries/s on four processors, the gateway gains nothing over 43b8777: 218 to 223 µs against 194 to 229 µs. Few requests share a write then, and a frame is handed from the reading goroutine to the query's, which an HTTP response was not.

fleet-1000, shortened to 40 s with all its faults, one run each, before the [state file's fix](cached-reads.md#the-larger-cost-was-in-the-background):

| build | queries/s | p50; p99, ms | failed | cores of workers; gateways | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| a1e20d2 | 40,000 | 1,887; 4,888 | 1,956 | 15.5; 8.0 | 438 |
| frames | 40,000 | 1.1; 199 | 0 | 10.2; 8.2 | 29 |
| frames | 60,000 | 39; 524 | 0 | 12.8; 9.9 | 19 |
| and workers on one processor | 60,000 | 111; 1,785 | 0 | 11.9; 9.7 | 259 |

The latencies of the first and last rows say more about the host than about the build.

## What stops the gateway

| share of a saturated gateway's profile | |
| --- | --- |
| the client's socket, which nginx pays too | 27% |
| the workers' sockets and TLS | 18% |
| the proof and the rows | 12% |
| allocation and garbage collection, before the heap's change | 9% |
| HTTP parsing, routing, replica selection, admission, timers, metrics and Go's scheduler, none above 4% | 34% |

With the lighter client, sockets and TLS are 42% of the profile, the proof 15%, and Go's scheduler 3%. So even without any other cost, the busy VM's 0.8 of nginx would become only 1.3. The target of 1.2 needs five sixths of the other 40% removed, and no part of it exceeds 3%. With 200 workers, the writes to them grow from 8 to 23%.

| also tried | factor |
| --- | --- |
| transparent huge pages for the heap, three runs | 1.05, 1.06 and 0.95; with 200 workers 1.05, 0.96 and 0.99. Not kept. |
| one processor instead of two, at 2,500 and 3,750 queries/s, two runs each | 0.95 to 1.26, but a p99 of 15 to 69 ms instead of 14 to 18 ms. Not kept. |
| not reading a socket until it is ready | Not built. It saves about 1%, and Go's poller can lose a pipelined request then. |

I had expected frames to give most of the prototype's factor of three. They gave 1.3: the prototype also lacked the last two rows. With 200 workers few requests share a write, and each write wakes a sleeping process.

## Which packages still pay

Gateway CPU time for each query at 1,000 queries/s, with 40 workers, in three alternating runs:

| build | µs |
| --- | --- |
| all | 169; 185; 186 |
| without `fastpath` | 232; 283; 293 |
| without `rawio` | 278; 278; 309 |
| without `runtimetuner` | 215; 227; 230 |

And the work of a saturated gateway of one processor, against the whole build, in the three runs on the idle VM:

| build | 4 KiB | 64 KiB |
| --- | --- | --- |
| without `fastpath` | 0.71; 0.78; 0.65 | 0.86; 0.81; 1.01 |
| without `rawio` | 0.94; 1.09; 0.88 | 0.83; 0.80; 0.95 |
| without `runtimetuner` | 1.05; 1.00; 0.91 | 0.82; 0.88; 1.11 |
| `net/http`'s parser in `httpcodec` | not used | 0.93; 0.99; 1.13 |

The first three stay, `rawio` and `runtimetuner` for light load. The dependency on fasthttp is deleted: an exchange now takes 2.9 to 4.6 µs instead of 1.3 to 1.6 µs (`BenchmarkExchange`), of the 200 µs of the shortest read that uses it. It costs the load generator 0 to 8% more CPU time. What remains of `httpcodec` is the wait for a header that can be resumed after a timeout, which hedging needs.

## Forged frames

`bench`'s forging proxy offered only HTTP/1.1, so its nine forgeries never reached a frame. It now accepts frames, and `TestForgersAndDeniedWorkersCauseNoWrongOrFailedAnswer` requires each forgery in both protocols. None gave a wrong or failed answer. The test slows the honest workers at first, because the gateway otherwise avoids the proxied ones.

## Costs

- A frame is retried whole. A worker that was too slow for one gets the next attempt as a stream.
- Rows that are much larger than their chunk's mean cost one more round trip.
- A worker's short answers share one congestion window. On a lossy, distant link that can be slower than several connections. It was not measured.
- A gateway that also makes long reads has two kinds of connection to a worker.
