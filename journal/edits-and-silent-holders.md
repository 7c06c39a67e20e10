# An edit is never slower than a rewrite

## Problem

At full size, with a third of the workers silent, edits took 40 to 120 s and rewrites 21 s. The guess was a late fallback from a silent holder to parts.

That guess was wrong: a suspect or overdue holder already led to parts in the same step. Two other rules made edits slower.

- **An edit waited for the join of its base,** for up to `repair_delay`, [to save bytes](bugs/edits-in-parts-ignore-patch.md). A silent holder turns each edit into parts, so the next edit of that chunk always waited, and silent workers slow joins down. The 120 s are that limit. This is inferred from the code and one wait in `sim`; the full-size run has no trace of it.
- **A local build got six free cycles,** so one of 8 s counted as faster than parts.

Both are deleted from the choice between parts and whole copies.

## Measurements

`sim`, seed 1, one run each, both changes together.

| scenario | before: p50; worst | after | bytes moved, over the required ones |
| --- | --- | --- | --- |
| 900 workers, 14 chunks of 500 MB, an edit every 20 s, a site cut off for 5 minutes | 4.0 s; 10.7 s | 3.0 s; 4.3 s | 0.78, then 0.95 |
| `parts/hard-disks.yaml` | 2.3 s; 7.8 s | 2.1 s; 2.9 s | 1.13 in both |

The second has only slow disks, so it shows the second change by itself. Its repair p99 stays at 209 s.

## Cost

Edits of one chunk that follow each other faster than a join each move the bytes of a rewrite. So does an edit of 500 MB on disks below about 190 MB/s.
