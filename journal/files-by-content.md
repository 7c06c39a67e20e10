# Workers name their files by content

## Problem

A revert linked the retained copy with a hard link, and the scheduler charged the two names once. That charge was a guess about the worker's file system. A copied directory, or a file system without hard links, made it false (row 26 of the known issues of 43b8777). Each case had gained a mechanism: a failure kind for links, an operation that charged one afterwards, a relinking pass at the start, and a second one in the background.

Also, a chunk was charged its length. Its three files take at least three blocks, so a review found that 8.6 MB of tiny chunks took 389 MB.

## Layout

| option | objection |
| --- | --- |
| `metadata/<version>`, with the hash only inside | While one metadata file is unreadable, the store cannot tell whether a chunk's last reference is gone. It must then leak the file or risk a copy. |
| Everything by content, and an empty file for each version | The key index depends on the format and the key field, so it is no function of the bytes. |
| **`metadata/<version>.<sha256>`, `chunks/<sha256>`, `trees/<sha256>`** | Chosen. The directory listing is the reference count. |

The metadata's rename commits a copy. A commit has three fsyncs in sequence, where it had two or three.

A download whose bytes the worker already has could simply replace the file. That was the first plan, and it is wrong: an engine reads the path without checksums, and the worker verifies the file afterwards. A replacement between the two would certify a read of the damaged file. Failing every such read would fail queries on all holders at once. So an intact file is never replaced, and the replacement of a damaged one fails the engine reads that overlap it.

## Migration

Each step is a rename, and the inventory accepts every state in between. A copy whose metadata is unreadable keeps its old names until a later start. Of two separate files with one hash, the start verifies one in full. That has no time limit, unlike the former 15 s, and happens once. Hard links need no read.

## Charge

A fixed 4 KiB block in the scheduler would be wrong on exFAT, whose clusters have 128 KiB. So the worker declares its block size. It measures a small file, since `statfs` reports a transfer size on network file systems. Simulated workers, and those of 43b8777, declare none and are charged exact sizes.

`TestCopyChargeCoversTheBlocksOfAllFiles` compares the formula with real files of 0 to 40 MB: it is never below their blocks, and at most one block above. Inodes and directory entries are not counted, nor is the metadata of a second version with the same bytes.

Two downloads of the same bytes are charged once by the scheduler, and twice by the worker until one ends. On a full worker the second fails, and the planner assigns it again.

## The bench's false violations

One run each:

| scenario | 43b8777 | now |
| --- | --- | --- |
| a revert on workers of 10 MB | 3 violations of P7 | 0 |
| the bench process is paused for 4 s | 3 violations of P5; budget use 1.078 | 0; 1.000 |

The scanner sums files instead of versions. A response whose first write fails counts as empty, because the worker had closed its connection; one that fails later counts in full. `TestSharedFileCountsOnceAgainstCapacity` and `TestAbandonedResponseCountsUnlessItsFirstWriteFails` have both sides of each rule. Dating an abandoned request by an interval would be sounder, and was not built.

The new layout has a moment at which a download has left `partial/` and has no metadata yet. A scan in that moment would count its bytes as written twice, so the scanner carries sizes over while any file lacks a reference.
