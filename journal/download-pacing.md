# The tail of an edit

## Problem

In `fathom-edits`, an edit of 1% had a median of 3.6 s and a p99 of 4.4 to 4.6 s, against a target of 4 s. A trace of each worker, at three times the usual rate of edits, gave:

| step | idle holder | holder with a download, median; p90 |
| --- | --- | --- |
| order until the last range is requested | 0 | 0.44; 0.88 s |
| order until the patch has arrived | 0.66 s | 0.98; 1.33 s |
| build, at 250 MB/s | 2.00 s | 2.00 s |

Another 0.97 s is the control path: four commits of 80 ms, a write and a listing of the archive of 260 ms, and the hops to and from nodes. I found no step there that could go without weakening P8.

One holder in thirteen was downloading, so a fifth of the edits met one. A patch preempts a repair, but budget returns only one cycle after its use, and the repair took all of it in an eighth of that cycle.

## Options

| option | outcome |
| --- | --- |
| keep a share of the budget free for patches | Not built. A patch of 1% is 36% of a cycle's budget, and every repair would pay that. |
| parts for an edit whose holder is busy | Not built. It takes 1.7 s, but moves 100 times the bytes. |
| **request a long download in four slots of a cycle** | p99 4.61 to 4.38 s in the trace, for 4% more CPU time in the simulator |
| eight slots | 4.27 s, for 21% more |
| **spread a short transfer over all 16 connections** | one round trip of slow start less |
| **[build while the patch arrives](early-builds.md)** | hides the remaining wait for budget |

A download is not paced if a correction or an unavailable chunk waits for it. Nor is one with under 1 MiB for each cycle, whose requests would multiply.

## Result

70 minutes of `fathom-edits` without its events and with 30 gateways, about 570 edits. Seconds:

| build | edit p50 | edit p99, seeds 23, 1 and 2 | repair p99 | whole copies p50 |
| --- | --- | --- | --- | --- |
| before | 3.57 | 4.44 | 204.8 | 55.7 |
| all three | 3.44 | 4.01, 4.03, 3.97 | 205.6 | 55.9 |
| without pacing | 3.45 | 4.22, 4.24, 4.12 | 205.2 | 55.8 |
| without the early build | 3.48 | 4.12 | 205.4 | 56.2 |
| without the further connections | 3.53 | 4.10 | 205.6 | 55.9 |

With seed 23, one join of 126 took 109 to 120 s in the three paced runs, and 69 s at most in the others. I suspected pacing, but seeds 1 and 2 gave 65 and 66 s with it, and 78 and 70 s without. That join was not traced.

The cost is under one cycle for each download that starts on an idle worker, and up to 16 connections and requests for a patch of 2 MiB or more.

**Wrong guess.** I expected the early build to do most of the work. It gains only 0.04 s at the median, since a small patch is one round of concurrent ranges that all end together.
