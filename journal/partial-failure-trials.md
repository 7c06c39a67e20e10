# Trials of partial failures

The tests of partial failures cover the cases that were reported. These trials looked for other cases of the same kinds.

Each ran once on a `dev` cluster of seven workers and eight 320 kB chunks, with `repair_delay=10s` and 23 s of retention, under about 50 checked queries/s. After the fault came eight patches, reverts and rewrites, a deletion and another worker's crash. Origin cases had no patches or reverts; engine cases had only queries. `strace` injected the errors. The load average reached 270, so times are only upper bounds. No answer was wrong, and every change ended within 17 s.

| fault | result |
| --- | --- |
| a worker's write, rename, unlink or open fails or hangs; link hangs; slow fsync; a read-only or replaced directory | Named within 24 s. Copies that it cannot delete stay `retired` until it recovers; a drain ends anyway. |
| link fails; fallocate fails or hangs; truncated copies | No visible effect |
| reads or opens of chunks fail | Quarantined, but for refusing reads: the errno is not shown |
| all reads hang, even non-blocking ones | Shown as dead |
| a scheduler's log: EIO, ENOSPC, hang, slow fsync, EMFILE | `disk_failed`, with the cause |
| `raft.db` truncated while stopped | Refuses to start, with the remedy |
| `raft.db` truncated while running | **SIGBUS** in `FirstIndex`, from Raft's metrics loop. Every read now converts the fault. |
| the origin gives three workers 403, 404, 500, other bytes, a hang, a stall or a trickle | No change failed |
| a worker answers 404, 500 or 503 | Quarantined within 10 s, except in one of six runs with 503 (not diagnosed) |
| a worker passes probes and hangs every read | **Not named in 75 s, and its copies counted.** Now quarantined after 41 s. |
| an engine answers 500, or breaks its answer | Quarantined within 7 s |
| an engine stalls after its first byte | **Held each query until its deadline**: 4 of 61 failed. Now 0 of 1,402, and at most 7.2 s. |
| SIGTERM of a gateway under a 40 s query | `/readyz` fails, and the answer completes |

## A silent engine

A stall timeout, as for rows, would fail the answer of an engine that pauses and is not deterministic. So the first transfer stays open while a backup replays the answer elsewhere, and the first to deliver the next byte continues.

Being overtaken lowers a worker's share at that gateway. It is not counted as a refusal, because a slow machine would then be quarantined. So `status` does not name a hung engine. An engine that trickles is not replaced, nor is one whose bytes no other can repeat.

## Unanswered reads

Counting them as refusals would let two overloaded gateways quarantine honest workers. They only request an audit. It fails if a read has no header after three silence timeouts, the worker then passes a probe, and no other scheduler's audit passes.

A worker whose copies have all been dropped passes its audit, and is released while still faulty. It is found again once it has reads.
