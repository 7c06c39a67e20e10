# The fleet's query tail under faults

## Problem

With 48 of 960 workers killed or paused, the query p99 was 21 and 44 ms, against 3.5 ms without a fault. One gateway alone showed no such effect.
The unchanged `fleet-1000.yaml` also gave 22 and 57 ms on a shared VM, and a shortened copy 2.1 ms on a dedicated one.

My first guesses were the hedge budget and slow ejection. Both were wrong: the slow queries did not follow the fault.

## Method

A temporary trace recorded every query over 3 ms. It was joined, by second, with each role's CPU time and the VM's steal time, and, by 50 ms,
with a system-wide profile. The runs used half of the fleet (480 workers, 8 gateways, 20,000 queries/s) on 16 cores, with other work on the other 16.

## Causes

1. **Repairs in lockstep**, 12 to 16 s after the fault. One commit starts about 270 downloads on idle workers. Each requests its whole budget at once, and again
   every cycle, so 1.5 cores of work arrive as one burst every 200 ms. A real origin would get the same bursts.
   An idle worker now starts a repair or a drain at a random phase of the cycle, unless the chunk fits in one cycle's budget. That delays it by half a cycle on average.
2. **Abandoned handshakes**, when paused workers resume. Every gateway's probes had left dials in their accept queues, and the workers did a key exchange for each.
   A server now closes a connection whose FIN has already arrived. Sending fewer probes would also help, but would delay the recovery after a partition.
3. **Steal time.** In one run, seconds with at most 0.8 of the 16 cores withheld had 1 to 204 queries over 7 ms, and those with 2.5 or more had 1,066 to 9,530, before any fault.
   That is the probable cause of the 22 and 57 ms, for which steal time was not recorded. Six minutes of the half fleet with all events, and little steal time, gave 3.8 ms and no periodic burst.

Alternating runs of 660,000 queries, with one change removed:

| change | fault | queries over 7 ms in its window, without; with | p99 in ms, without; with |
| --- | --- | --- | --- |
| random phase | killed | 2,865, 4,597, 6,872; 320, 349, 379 | 5.2, 6.6, 8.5; 3.2, 3.3, 4.2 |
| no abandoned handshakes | paused | 949, 1,293, 1,966; 667, 37, 1,128 | 3.9, 2.7, 6.1; 4.6, 1.4, 4.8 |

The second gain is within the noise at the p99, and a smaller burst remains when the workers reconnect.
The whole fleet with paused workers, on a dedicated VM: 10.1, 6.4 and 6.8 ms at 2fb83f1, and 2.3, 3.6 and 4.1 ms at df3660e, which also has the earlier repair of unreadable chunks.

## Slow workers

`slow_workers` put a proxy in front of every worker. For the half fleet that took 2.8 more cores, and gave a burst of slow queries every 14 s, probably the harness's garbage collection.
The whole fleet needed 30,000 file descriptors, over the limit of 20,000, and all six runs failed. The harness now proxies only the class that an event names,
and forwards a healthy link's bytes without a queue. The second change was not measured alone.

## What remains

The whole fleet with killed workers at 0ae3c0c, profiled on 32 cores with almost no steal time, had a p99 of 6.5 ms. Of about 11,000 queries over 7 ms:

| count | when | what the profile adds |
| --- | --- | --- |
| 7,100 | 300 ms, about a second after the repairs start | the downloading workers collect garbage together, and the kernel allocates new pages |
| 2,100 | 100 ms at the kill | the kernel ends 48 processes, and contends on its directory cache. The trace's own reads of `/proc` may add to that |
| 1,000 | 50 ms, 1.5 s after the kill | thread wake-ups and a few handshakes; not explained |
| 600 | 100 ms, as the repairs finish | fsync |

Workers on machines of their own would not delay each other in these ways.

## The cost of one repair

The guess for the first burst was that row validation allocates. It was wrong: for the scenario's rows that was 17 kB of a download's 424 kB, and only strings with escapes cost an allocation each.
Two pooled buffers of 128 KiB were most of it, because an idle worker's pools are empty. One was taken to reread a partial file of zero bytes, and a TLS read fills only 16 KiB of the other.
Validation did take over a third of the CPU time, as it parsed each row twice.

`go test ./internal/worker ./internal/rows -run '^$' -bench . -cpu 1`, for a chunk of 1 MB. Median and range of five alternating runs on a busy machine; the download's CPU time includes the origin's.

| | `Download`, CPU ms | kB allocated | `Validate/flat`, ms | `Validate/nested`, ms | its allocations |
| --- | --- | --- | --- | --- | --- |
| before | 10.3 (9.6 to 12.0) | 424 | 4.2 (3.6 to 5.6) | 4.2 (2.9 to 5.2) | 4,545 |
| + a scanner that makes one pass | 7.8 (7.4 to 8.5) | 424 | | | |
| + no reread buffer, a fetch buffer of 32 KiB, index and metadata allocated once | 7.8 (7.2 to 9.9; 11.3 in an earlier series) | 164 | 1.7 (1.6 to 2.0) | 2.0 (1.9 to 2.4) | 7 |

The scanner only accepts. Any row that it rejects goes to the former parsers, which decide and write the message.
Most of the remaining allocations are those of `net/http`, about 5 kB for each range. A worker's first download also allocates 93 kB for the connection to the origin.

## After admission and cheaper repairs

At 0c5a0d8, the p99 with killed workers was 2.7 and 3.2 ms at under 5 s of steal time, and 26 and 60 ms at 89 and 218 s. Before, it was 6.6 to 8.8 ms at 23 to 67 s. These runs did not alternate, so they show neither a gain nor a loss.

## With frames and parts

The fleet on a dedicated VM, in phases within one run of each build, without churn. The cells are the query p99 of single seconds, in ms, in which the host withheld less than a tenth of a core.

| load | copy from a mapping (2745286d) | [ordinary reads](cached-reads.md) |
| --- | --- | --- |
| 40,000 queries/s | 2 to 6 | 3 to 7, and single seconds up to 78 |
| 60,000 queries/s | 6 to 16 | 32 to 241 |
| 40,000 queries/s, and 1.4 corrections/s | 26 to 72 | 55 to 152 |

A correction is built in parts: 76 workers start a download at the same instant. With the later copies, that cost the workers about 1.5 CPU-seconds, for file creation, flushes and TLS handshakes. So on one machine, corrections set the p99, and reads decide how much room is left for them.

Priorities and affinity were switched within another run, which had all faults. A niceness of 10 for the workers gave 8 to 187 ms, and separate cores for each role 13 to 218 ms, against 51 to 403 ms. Neither reached the target, so the harness is unchanged.

Whenever the host withheld two to five cores, the p99 was 0.1 to 5 s.

### Both targets are missed

The final build, shortened to 48 s with all faults. One run each, in which the host withheld under 5 CPU-seconds.

| scenario | query p50; p99, ms | failed | cores of workers; gateways; harness; schedulers |
| --- | --- | --- | --- |
| fleet-1000 | 7.2; 316 | 0 | 13.3; 7.6; 3.7; 0.7 |
| without corrections | 1.2; 47 | 0 | 11.5; 9.2; 4.0; 0.7 |
| fleet-1000-peak | 4,950; 10,000 | 336,405 of 3.3 million | 14.4; 8.1; 3.5; 0.7 |

The peak is worse than [with the first frames](frames.md#together), when no query failed. Ordinary reads have since added about three cores, and parts about two.

Two things are unexplained. Without corrections, about half of the seconds had a p99 of 4 to 12 ms, and the others 28 to 91 ms; the run without churn above had few such seconds. And the machine saturates with about six of its 32 cores idle. I suspected the admission limit, but an overloaded eighth of the fleet on four cores had a p99 of 2.5 and 3.5 s with its floor of 16, and 3.2 and 2.3 s with 256. The kernel's placement of woken threads is the next suspect.

Both are explained in [the placement of the fleet's threads](fleet-placement.md).
