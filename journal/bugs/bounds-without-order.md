# The bounds of a categorical column hid rows

**Found by** an independent tester (a model) of the clients.

**Symptom.** `where=status:404` returned no row from a file that fastparquet wrote with `stats=True`. DuckDB and pyarrow lose the same rows.

**Cause.** That writer orders the bounds by the categories. The scan trusted integer bounds even if the footer stated no order.

**Fix.** Bounds count only with a stated order, also for the key. Those of other columns are not compared with the data, because each worker would have to decode the whole file.

**Cost.** For fastparquet and for old writers, a query reads the columns of its key and its conditions in every row group.

**Tests.** `TestBoundsWithoutAStatedOrderExcludeNoRow`.
