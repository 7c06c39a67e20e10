# A Parquet chunk must match a neighbor's schema

## Problem

DuckDB takes the types of the first file, so a chunk with a `DOUBLE` column after one with `INT64` summed 1 and 0.4 to 1. A file of transactions was accepted as a correction of logs.

## Options

None of the rejected ones was built.

| option | objection |
| --- | --- |
| One schema for each dataset | After a deliberate new column, every correction of an older chunk needs the flag, and would switch the schema back. A migrated dataset has no stored schema. |
| A check in `chunk put` alone | Manifests, curl and earlier clients bypass it. |
| Footers read inside the submission | An import of 200,000 chunks outlasts the call, and two first chunks race. |
| **Compare with the replaced and adjacent chunks, before the decision** | Chosen. |

The catalog stores an 8-byte hash of each chunk's schema. If the publisher's hash equals a neighbor's, nothing is read. Otherwise the leader reads the footers, which also gives the column's name, and covers migrated chunks. `chunk put` asks for the same comparison before it uploads, at the cost of one call.

Accepted pending chunks count as neighbors, so an import into an empty dataset follows its first chunk. A neighbor whose object is missing or invalid is ignored, or nobody could replace it.

## What counts as a schema

Comparing the footers' schema elements would refuse one table from two writers. The comparison therefore ignores the order of columns, nullability, `INT(64, signed)` annotations, the physical type of decimals and the names inside lists and maps. `TestWritersOfOneTableAgreeOnItsSchema` checks eleven columns from DuckDB and from two encodings of pyarrow. polars is untested.

A column of only nulls, which pyarrow gives the type `NULL`, counts as changed, unless [the client gives it a type](null-columns.md). The hash in a manifest is trusted like its other fields.
