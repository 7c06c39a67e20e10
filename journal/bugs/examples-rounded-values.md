# The Parquet examples printed wrong values

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** 0.4 became 0, a wide decimal a float, and nanoseconds were cut. With another key field, no rows were printed.

**Cause.** DuckDB casts every file to the first one's schema, and some types to narrower ones. Python's times have microseconds. Both examples assumed the column `key`.

**Fix.** The SQL refuses differing schemas and inexact types. Times are converted to text before Python sees them. The key field comes from the gateway. `union_by_name` was rejected, because it still casts integers to floats.

**Cost.** The DuckDB example reads each footer once more.

**Tests.** `TestParquetExamplesPrintExactRowsOrFail`.
