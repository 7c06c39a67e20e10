# A scan overloaded slow workers, and the client gave up on Parquet

**Found by** an independent tester (a model) of filters.

**Symptom.** On workers with 250 kB/s, one filter failed itself and most reads of another client. `chunksched query` timed out on one key of Parquet.

**Cause.** A scan kept 64 reads in progress, whatever they took. The client allowed the long timeout only for a filter.

**Fix.** A scan's reads have a window of 4 MiB, which each read under 2 s enlarges and each slower one halves. The current job competes only with itself. If a plain query has no header after half its timeout, the client lists its first chunk, and allows the long timeout for Parquet. Allowing it for every query would delay the failover from a hung gateway tenfold.

**Cost.** A large scan takes a few more round trips to reach its full speed.

**Tests.** `TestScanLeavesRoomOnASlowLinkAndFillsAFastOne`, `TestPlainQueryOfParquetGetsTheTimeoutOfAScan`.
