# Chunks of several tables

## Problem

With a dataset for each table, blocks and logs disagreed for 18 s during one correction, and until its rerun if the job stopped between them. No worker need hold both.

## Options

| option | result |
| --- | --- |
| changes across datasets | It fixes the reads, but not the placement, and touches every rule of the catalog. |
| several files in one version | Every hash, proof, patch, part and stored format would get a list. |
| **one uncompressed ZIP file** | Nothing below the validator changes. A trial with an opaque ZIP file had a patch of 0.23%. |

Only the last was built. Its cost is that a gateway must read a chunk's directory before it can list a table's size. It reads 64 at once, and caches them by root.

## Decisions

- **Detection needs a marker.** Publishers already put ZIP files as opaque chunks, and those must keep working. So only an archive whose first file has our empty extra field is detected as `zip`. The extension `.zip` implies nothing, which also leaves the replicated state machine alone.
- **The bytes are reproducible,** with sorted names and a fixed date, because a rerun is recognized by its hash. A test pins one hash against changes of `archive/zip`.
- **The schema check** is the existing one, over a map with the columns of all tables. Schedulers store the same single hash.

## Find

The first version applied the rule of half the former size only to the whole file. A correction whose small table was truncated to nothing passed. `chunk put` now reads the directories of up to 32 replaced chunks from the origin, and applies the rule to each table. The leader [now does the same](bugs/import-truncates-table.md) for every publisher. An empty Parquet table can pass if the former one was hardly larger than its footer.
