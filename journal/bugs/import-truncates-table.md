# An import could truncate one table of a chunk

- **Symptom:** `chunk import` published a ZIP chunk whose small table had lost 90% of its rows. `chunk put` refused the same bytes.
- **Cause:** Only the client compared tables, and an importing client cannot read the objects. The catalog has only each chunk's total size.
- **Fix:** The leader compares the ZIP directories before the decision, as a part of [the schema check](../parquet-schemas.md), so curl and Go are covered too. One addition of each repartition carries the check, and its chunks count together. `chunk put` keeps its refusal before the upload, with the same comparison.
- **Rejected:** Sizes of tables in the catalog would cost memory for every settled chunk. A call before the submission would outlast its timeout in a large import.
- **Cost:** A correction of a ZIP chunk waits for the leader's reads of two directories, while the workers download. A dry run of an import does not show the refusal.
- **Test:** `TestImportCannotTruncateATable`.
