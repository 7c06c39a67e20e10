# Placeholders in a page index dropped rows

**Found by** an independent tester (a model) of filters.

**Symptom.** Files that polars wrote with only null counts, and older parquet-go with `SkipPageBounds`, gave too few rows with status 200, even for a plain key range.

**Cause.** Both write zeros as the bounds of each page, and the scan used any index that it could decode.

**Fix.** A page index counts only if the column has bounds, and some page encloses each of them. A page that is marked as null is always read.

**Cost.** A column without bounds, or with bounds that are truncated more than its pages', is read whole.

**Tests.** `TestPlaceholdersInAPageIndexExcludeNoRow`. `TestRandomFiltersGiveTheRowsOfDuckDB` has each writer's options for statistics and indexes.
