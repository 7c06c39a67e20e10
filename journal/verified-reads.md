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

Each of 18 checks was removed alone, and a test then failed.

| removed check | failing test |
| --- | --- |
| root; hash of a later frame; truncation | `TestVerifierRejectsEveryFlippedByteAndTruncation` |
| leading line feed; empty span; row before; row after; whole last line; resume offset | `TestNoProvenSpanYieldsAWrongAnswer`, which tries every span of a file |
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
