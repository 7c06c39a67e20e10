# The download of a rewrite's parts

## Problem

On three emulated sites, a rewrite of 500 MB was served 3.2 s after its submission, against a target of 3. The downloads of its parts took over 2 s of that, although a part of 13 MB is one second of a worker's budget. A first chunk, on cold connections, took 3.5 s.

## Phases

A build with a log line at each step ran `testbed rewrite --rows 80000 --workers 30`. That gives 18 downloads of the usual size, too few to saturate the test bed's router. The cells are median seconds from the first assignment's arrival, on cold connections, at a load of 80 to 260 on 32 cores.

| site; round trip | assigned | connected | first byte | last byte, three runs | with a wide window, two runs |
| --- | --- | --- | --- | --- | --- |
| the origin's | 0 | 0.05 | 0.10 | 0.27 to 0.68 | 0.31, 0.40 |
| 90 ms | 0.05 | 0.32 | 0.46 | 1.53 to 1.80 | 0.97, 1.12 |
| 180 ms | 0.10 | 0.51 | 0.75 | 2.47 to 3.04 | 1.74, 1.81 |

Verification takes 0.02 to 0.05 s. Three commits precede the assignment: the submission, the split, and the parts' placement. About 0.7 s follow the last copy.

Each of 16 connections carries 820 kB, for which slow start needs five more round trips after the first byte. The body took twelve.

**Wrong guesses:** the router's throughput, and lost packets. 96 plain connections took the expected time, without a retransmission. One HTTPS download reproduced the delay, and `ss` showed the sender limited by the receiver's window. On this kernel, 7.3, autotuning left that at 64 KiB for up to six round trips.

| option | one download of 820 kB at 180 ms, from its first byte | |
| --- | --- | --- |
| the default buffer | 1.09 s; 1.45 s if the server sends full TLS records at once | |
| `SO_RCVBUF` of 1 MiB | 0.91 s | It ends autotuning, and `rmem_max` often limits it to 208 KiB. |
| **`SO_RCVLOWAT` of 1 MiB, set and then reset** | 0.91 s | Chosen. It enlarges the buffer, and autotuning continues. |

The gain on other kernels is not measured.

## Rejected

32 connections for a part from a distant origin save one round trip. In one run, the body took 0.82 s instead of 1.04, and the handshakes 0.06 s more. The simulator showed no gain. A rewrite would make 3,600 requests for one key within a second, where S3 allows 5,500 for a prefix.

## A call before the submission

In the run on separate machines, each change by URL lost 0.28 s before the leader saw it, and 1 s with the leader far from the store. `Client.Submit` first read the dataset, which takes a barrier and a proof, to omit unvalidated roots. The leader has the same rule, and now applies it.

## A wrong root

Parts do not prove their chunk's root, so a version with a wrong one is visible until its join. `TestWrongRootOfAChunkInPartsChangesNoAnswer` states the root of another chunk that the gateway has cached, in each format. It reads bytes, rows and a filter throughout the join, also in the first snapshot. No answer was wrong or failed. Only `chunk list` shows the stated root meanwhile.

## What remains

- The rewrite of 500 MB is not measured again on an idle machine.
- From 180 ms away, two handshakes, the request and slow start take 1.6 s. Only a spare near the origin, which needs a fourth copy's workers, takes that off the path.
- A worker that has just uploaded a part for a join waits up to a cycle for its budget.
- The split and the parts' assignment are two commits, which costs 0.09 s.
