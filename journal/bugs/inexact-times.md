# Distant times became other dates, and a time in UTC had no Z

**Found by** an independent tester (a model) of filters and of other readers' bug reports.

**Symptom.** DuckDB's `'infinity'` was a date in the year 294247, and Spark's year 289000 was negative. `TIME` in UTC lacked its `Z`, and `where` refused `24:00:00`.

**Cause.** Nothing checked the range of RFC 3339, and the layout of `TIME` ignored the zone.

**Fix.** The infinities have names, and any other value outside the years 0 to 9999 is an error. In nanoseconds, DuckDB's infinity equals the highest time of pandas, so it stays a time in 2262.

**Cost.** A `where` on a time in UTC needs the `Z`.

**Tests.** `TestTimesAreExactOrRefused`.
