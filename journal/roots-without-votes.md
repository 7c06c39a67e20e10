# Roots come from publishers and the origin

## Problem

Without `blake3` in the manifest, unanimous holders set a chunk's root during a migration or a large import. Holders that colluded had their own bytes served until the leader had hashed the object: up to 9 days for 100 TB (row 14 of the known issues of 43b8777). More voters only raise the number of operators that must collude.

## Decision

Workers report no roots. The leader hashes each object without one, and starts at the submission instead of after the downloads. Votes also supplied a missing format; for a chunk with a root, the leader now reads only its first bytes.

That would make a migration wait for the leader, so `chunk manifest` does the hashing elsewhere. With 32 cached local files of 64 MiB, on a machine with a load average of 100, one run each:

| `--jobs` | time | rate |
| --- | --- | --- |
| 1 | 2.45 s | 0.9 GB/s |
| 16 | 0.35 s | 6.1 GB/s |

So the network limits it: 100 TB need 2.8 hours on eight machines with 10 Gbit/s. That is computed; no bucket was measured.

It prints JSON Lines as objects finish, so shards concatenate and an interrupted run resumes. It does not derive ranges from the rows: the last key of a file does not tell where its range ends.

## Cost

A visible version that b376605 published, and that never got a root, cannot be read until the leader has hashed it. A cluster that has finished its upgrade to 673dc45 or 43b8777 has none.
