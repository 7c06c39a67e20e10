# The checksums of Parquet pages and ZIP members were ignored

**Found by** an independent tester (a model) of specifications and other readers' bug reports.

**Symptom.** A file with a flipped bit was published and served as other values. Two concatenated ZIP files served half of their rows.

**Cause.** No code read the CRCs, and package zip skips whatever precedes an archive.

**Fix.** Publishers and workers check every CRC, and refuse bytes before or after an archive. A scan checks each page that it loads. A gateway refuses the tables of concatenated archives that an earlier release has published. It reads a table of up to 1 MiB whole at its first use, and checks its CRC.

For a larger table, it asks a holder for the CRC, or chains those of the parts. A worker that has validated the copy at its download marks its metadata, and answers from the directory. For a copy from an earlier release it reads the table once after each start. If the answer differs, or no worker gives one, the gateway reads the table itself, and continues after a timeout where it stopped. So no worker can make it refuse a valid table. A worker that lies can only leave a damaged table served as it was published.

**Rejected.** A read of every table by every gateway after each start: 50 s for 500 MB from one worker, before a query of one row.

**Cost.** A validation reads a ZIP file, or a Parquet file whose first column has checksums, a second time. The first use of a large table on a gateway takes one more request. While its holders run v0.4.0, it takes a download of the table.

**Tests.** `TestPageWithAWrongChecksumIsRefused`, `TestParquetThatContradictsItselfIsInvalid`, `TestDamagedOrConcatenatedZipIsInvalid`, `TestPublishedZipServesAllOfItsRowsOrNone`, `TestPublishedZipTableWithAWrongChecksumIsRefused`, `TestEveryPathRefusesAFileThatContradictsItself`, `TestLargePublishedZipTableWithAWrongChecksumIsRefused`, `TestLargeZipTableIsServedWhateverTheWorkersStateAsItsChecksum`, `TestRangeOfALargeZipTableNeedsNoDownloadOfTheTable`, `TestChecksumIsThatOfTheStoredBytes`, `TestChecksumsOfPartsGiveThatOfTheRange`, `TestLargeDamagedTableOfTheReleaseIsRefusedWithEitherWorker`.
