# The checksums of Parquet pages and ZIP members were ignored

**Found by** an independent tester (a model) of specifications and other readers' bug reports.

**Symptom.** A file with a flipped bit was published and served as other values. Two concatenated ZIP files served half of their rows.

**Cause.** No code read the CRCs, and package zip skips whatever precedes an archive.

**Fix.** Publishers and workers check every CRC, and refuse bytes before or after an archive. A scan checks each page that it loads. A gateway refuses the tables of concatenated archives that an earlier release has published. It cannot check a ZIP member's CRC, because it reads ranges.

**Cost.** A validation reads a ZIP file, or a Parquet file whose first column has checksums, a second time.

**Tests.** `TestPageWithAWrongChecksumIsRefused`, `TestParquetThatContradictsItselfIsInvalid`, `TestDamagedOrConcatenatedZipIsInvalid`, `TestPublishedZipServesAllOfItsRowsOrNone`.
