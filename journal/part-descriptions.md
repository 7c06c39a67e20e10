# Describing parts in the hashing pass

## Problem

A part needs its own size, SHA-256 and root before any worker can download it. No holder of a part can check the whole object, so the description must come from the read that validated the file.

## One read

`chunk put` read the file three times at once, and validated it in eight pieces. `chunk manifest` had a second, serial implementation. With separate reads, a file that changes meanwhile gets hashes of different contents. Both now call `parts.Describe`, which feeds one read to all stages.

| 500 MB of JSON Lines, busy machine (`BenchmarkDescribe`) | seconds |
| --- | --- |
| one SHA-256, the limit, from the profile | 0.34 |
| without parts | 0.42 |
| with 38 parts | 0.46 |

Parts cost a second SHA-256 and BLAKE3: 0.5 s of CPU time, which a publisher with one core waits for. Subtrees of the whole root would spare the BLAKE3, but need cuts at powers of two.

## Where to cut

- Boundaries are absolute offsets, so the rows beyond one do not add up over the parts.
- A cut follows the first change of key after a whole row. The line that contains the boundary is never parsed: its tail can look like a row.
- Parts are 1/32 below the budget of a cycle. One byte above it would cost a second cycle.
- One key's rows cannot be cut. A file with a single key has no parts.

## Manifests

`part_hashes` is one text field, so CSV and JSON Lines share a parser. It makes a record 20 times as large, and 200,000 such records would exceed the manifest's limit of 1 GiB. So `chunk manifest` omits it above 256 objects, and `Import` drops what the leader would ignore. The leader ignores a wrong digest, but the manifest's reader names the line: a silent fallback would make an edited manifest ten times slower without a reason.
