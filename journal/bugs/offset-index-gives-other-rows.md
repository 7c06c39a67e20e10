# A filter returned the values of other rows

**Found by** an independent tester (a model) of the clients, in plain use. v0.4.0 has the bug.

**Symptom.** In a file of the npm package `@dsnp/parquetjs` 1.8.8 with several pages in a row group, `where=key:21` gave status 200 and the hash of key 8213. A second condition gave no row. Unfiltered reads were correct.

**Cause.** That writer's offset index gives every page the first row 0. The scan accepted equal first rows, and took the last such page for the first.

**Fix.** An offset index that gives some page no row is ignored, so the pages themselves decide, also in chunks that are already published. A page that is found through an index must have the stated number of rows, or the scan fails.

**Cost.** A filter reads such a column whole.

**Tests.** `TestOffsetIndexWithRepeatedFirstRowsIsIgnored`, `TestPageWithAnotherRowCountThanItsOffsetIndexIsRefused`.
