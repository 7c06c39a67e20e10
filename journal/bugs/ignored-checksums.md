# The checksums of Parquet pages and ZIP members were ignored

**Found by** an independent tester (a model) of specifications and other readers' bug reports.

**Symptom.** A file with a flipped bit was published and served as other values. Two concatenated ZIP files served half of their rows.

**Cause.** No code read the CRCs, and package zip skips whatever precedes an archive.

**Fix.** Publishers and workers check every CRC, and refuse bytes before or after an archive. A scan checks each page that it loads. A gateway refuses the tables of concatenated archives that an earlier release has published. It reads a table of up to 1 MiB whole at its first use, and checks its CRC.

**Remains.** A larger table that v0.4.0 published with a wrong CRC is served. A CRC covers all bytes, and nothing tells a gateway which chunks were checked, so every gateway would download every table whole after each start: 50 s for 500 MB from one worker, before a query of one row. A fix needs a flag in the catalog and the snapshots, which the leader sets after a background read. That was not built.

**Cost.** A validation reads a ZIP file, or a Parquet file whose first column has checksums, a second time.

**Tests.** `TestPageWithAWrongChecksumIsRefused`, `TestParquetThatContradictsItselfIsInvalid`, `TestDamagedOrConcatenatedZipIsInvalid`, `TestPublishedZipServesAllOfItsRowsOrNone`, `TestPublishedZipTableWithAWrongChecksumIsRefused`, `TestEveryPathRefusesAFileThatContradictsItself`. `TestLargePublishedZipTableWithAWrongChecksumIsRefused` is expected to fail.
