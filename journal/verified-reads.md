# Verified reads

## Problem

With one of three replicas altering its answers, half of the answers reached the client forged. One worker's 400, 410 or 422 ended a read.

## Encoding

| option | bytes for 4 KiB of a 500 MB chunk | result |
| --- | --- | --- |
| the library's Bao slices, 16 KiB groups | over 17 kB (computed) | four times the answer; the limit is two |
| Bao with 1 KiB groups | 6.3 kB (computed) | a tree of 31 MB, and no SIMD across leaves |
| sibling hashes only; stored down to 16 KiB, and computed below | 5.7 kB | chosen; a tree of 2 MB, of which a proof reads three pages |

On one core a tree of 500 MB takes 0.17 to 0.20 s. A 4 KiB range takes 6 µs to encode and 6 µs to verify, and 1 MiB 0.23 to 0.40 ms to verify.

The rows verifier parses one key in each frame, since the file is sorted. It releases whole lines, so a resume needs only a file offset.
It rejects a second row before the range: otherwise a valid proof of the whole file would answer any query.
The price is that a long rows answer has no known length.

## Cost

`proxies cost`, with one-thread gateways of both builds in alternation on the same workers. Cells are the medians of three runs, relative to b376605.

| build | machine | CPU for 4 KiB of rows | bytes per CPU-second, 8 MiB |
| --- | --- | --- | --- |
| 1a6fea1 | idle | +35%, +39%, +64% | 61%, 62%, 56% |
| after 470302b | load average 30 to 200 | +9%, +25%, +23% | 87%, 72%, 78% |
| the same | idle | +32% | 62% |
| one system call for an HTTP chunk, and for a batch of a proof | idle | +51%, +30% | 67%, 60% |

A 4 KiB query moves 2.0 kB more, under 1.5 times the worker's bytes. A large read moves 0.2% more.

The first guess was that hashing caused the first row. In the profiles, verification was 9% of a short query and about 16% of a long one. The changes between the rows:

- Raw system calls for 136 KiB transfers: 430 to 565 MB per CPU-second, alone. With computation between ordinary calls, the runtime's monitor thread took 12% of the time.
- The admission gate no longer scans `/proc`, which was 4% of a short query.
- Hashing without copying nodes, and one key less for each frame: below the noise.
- Not kept: 256 KiB buffers (416 MB), and withholding each HTTP chunk's last two bytes (456 MB).

The busy machine flattered the second row: on an idle one, both limits (+25% and 70%) are missed, and the last row's change is within the noise.
In a profile of 8 MiB, hashing is 15%, copies 6% and the check of line ends 5%. In one of 4 KiB, verification is 12 µs of a difference of 33 µs.
The rest is spread over unchanged code, such as the system calls; its cause is unknown. A concurrency limit of 64, at which nothing queues, gave +28% in one run.

## Each check is necessary

Each of 19 checks was removed alone, and a test then failed.

| removed check | failing test |
| --- | --- |
| root; hash of a later frame; truncation | `TestVerifierRejectsEveryFlippedByteAndTruncation` |
| leading line feed; empty span; row before; row after; whole last line; resume offset | `TestNoProvenSpanYieldsAWrongAnswer`, which tries every span of a file |
| a row in a span that reaches the end | the same test, since it covers files that end in a line feed |
| one leading row at most | `TestSpanWithSurplusLeadingRowsIsRejected` |
| a worker's claim to be old | `TestOnlyOldWorkersAreUnprovenAndOnlyUntilProofsAreRequired` |
| skip after an unproven start | `TestRowsResumeBetweenOldAndNewWorkers` |
| prefix of a resumed engine answer | `TestAnswersOfDifferentEnginesAreNotSpliced` |
| equal blocks; distinct operators | `TestWorkersOfOneOperatorAreNoAgreement` |
| failover after a refusal | `TestFaultyWorkersAreBypassedAndReported` |
| two witnesses of isolation; of distinct operators | `TestOneOperatorCannotTurnAnOutageIntoIsolation` |

The two fuzz tests found nothing in 3.7 million executions.

`bench` with 90 workers, nine of them forging, gave no wrong answer in 89,700 queries, twice. One query failed in each run.
The history of the second shows that all three replicas of its chunk forged. Forgers altered only 81 answers in the first run, because they are ejected at once.

## Faults

A header used to count as a success, so a worker that stalled after it was never ejected. Only a whole answer counts now.
A refusal counts only once another replica has completed that read, so an invalid query ejects nobody.
A slow transfer is replaced without a token: one trickling replica of three would otherwise empty the budget and then keep its reads.

## Two more guesses about the cost

At `8d3f02d`, two runs side by side on a lightly loaded machine gave +35% for 4 KiB and 75% for 8 MiB, and with `GOGC=1600` +35% and 69%. So the removed GC tuner is not the cause. A `perf` comparison with b376605 is flat: BLAKE3 is 6% of the samples, and no other new function reaches 1%.

## A wrong answer that the tests missed

A review found that a valid proof of a file's last line feed passed as a complete, empty answer to any query: the check of the leading row ran only when there was a row.
The test of every span had one file, which did not end in a line feed. It now has six endings, of which four failed before the fix. `FuzzAnswersEqualTheModel` compares random files, queries and forgeries with a model.

## Where the cost was

The VMs have no instruction counters, and a busy host hides the difference. What worked: builds with one part removed, as further gateways of one `proxies cost` run on an idle VM, compared by the median ratio of 11 to 25 rounds.
Two processes of one binary still differ by up to 9 points. Cells are the gateway's CPU time relative to b376605, without the kernel of `f4e98b3`.

| build | 4 KiB | 8 MiB |
| --- | --- | --- |
| complete | 1.25, 1.19, 1.21 | 1.23 |
| without hashing | 1.07, 1.04, 1.10 | 1.03 |
| without proofs | 1.06 | 0.92 |
| without the check of line ends | | 1.16 |
| BLAKE3 with AVX2 only | 1.24, 1.28 | |

| change | gain alone |
| --- | --- |
| Writes of 127 KiB, not 128. With its framing, 128 KiB exceeds two of the kernel's 64 KiB packets by a few bytes. That cause is computed; packets were not counted. | 8 MiB: 1.49 to 1.23. On a busy host, 128, 127 and 255 KiB gave 1.14, 0.96 and 1.02. The worker's batch shrank likewise, unmeasured. |
| The concurrency limit no longer queues 64 clients ([admission.md](admission.md)) | Removing the gate saved 5 to 12 points before, and nothing afterwards. |
| One AVX-512 call for the unaligned leaves of a short read | 10.6 to 7.5 µs in `BenchmarkProvenRows`. Nine processes each: 1.16 to 1.23 (median 1.19) before, 1.11 to 1.22 (1.15) after. |
| Keys by the row scanner, the answer's end by a backward search, hashing without recursion | Together, 9.7 to 8.3 µs to verify. In one comparison, 1 MiB rose from 369 to 426 µs; in a second, from 474 to 481. |
| The worker bisects an index interval, and encodes from its view in place | With the previous row, 17.6 to 11.1 µs to encode. |
| The worker reads cached pages by `preadv2(RWF_NOWAIT)`, as b376605 did; 8e2dd12 had dropped that | Not measured alone. Ordinary reads woke the runtime's monitor thread, which took 22% of the workers' time in `fleet-1000.yaml`. A file system that blocked in spite of the flag would stall the whole worker, not only one query. |
| The top 64 KiB of an open tree stay in memory | One file read a query instead of three; their share of the worker's profile was 2%. |
| No regular expression for the caller's name; no map of parameters; one context for each connection | Each was 2% of that profile. |

A worker now needs 1.14 to 1.25 times the CPU time of an unproven 4 KiB answer.

**Roofline.** A leaf is 16 dependent compressions, about 1.5 µs however many lanes run. The path to the root of 8 MiB is about 17 more, 2 µs. So 4 KiB needs about 3.5 µs, 5% of the old gateway's 74 µs.
For large reads, the library's 16-lane kernel is three quarters of the hashing, and takes under half the time of TLS decryption.

Not kept:

- The AVX-512 kernel above (`f4e98b3`), although the limit is missed on some machines without it. In alternating runs of 41 rounds, one VM gave 1.34, 1.28 and 1.31 without it, and 1.24, 1.26 and 1.31 with it; another gave 1.19, 1.19 and 1.22, and 1.19, 1.18 and 1.30. One to four points do not pay for a hash function in assembly.
- Two subtrees in one library call, read from the children of the resulting node: 8.3 against 8.1 µs.
- `GOGC=400`: 1 point. Fixed concurrency limits of 8 and 16: 13 and 8 points worse.
- A cache of verified upper nodes, not built: about 1 µs, and only for hot chunks.
- A vectorized check of line ends, not built: at most 6% of a large read.
- [A GC percentage that falls as the heap grows](patches/gateway-garbage.patch): 96 MB instead of 116 to 127 for a gateway of 200,000 chunks, for a computed 5 µs a query. It gains no time, which is the rule of [optimization-audit.md](optimization-audit.md), and `GOGC=35` gives 94 MB.

Wrong guess: that 256 KiB buffers had ruled out the size of a write. Every power of two from 64 KiB on has the same remainder packet.

`scenarios/extra/forgers.yaml` on six cores gave no wrong answer in 798,958 queries, but 13,406 failed, at a median latency of 2 s. At a quarter of its rate, none of 199,512 was wrong or failed. Unchanged on eight cores of its own, at `74ac32b`, none of 799,000 was wrong or failed, twice.
