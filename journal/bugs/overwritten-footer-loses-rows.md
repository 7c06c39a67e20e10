# An overwritten Parquet object let a correction lose rows

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** An object of 1,000 rows was overwritten by one of equal size and schema with 10. A put of that file became visible without `--allow-shrink`.

**Cause.** The leader took the replaced rows from the origin's footer, which no stored hash verifies.

**Fix.** The check of a pending version reads that footer from a worker's copy first, with its proof. The origin's footer counts only if the whole object has the chunk's SHA-256, and the same bytes in the ranges that were read. That also holds for a footer that does not parse, which had waived the guards of a chunk without a copy and a stored schema hash. If the object is overwritten, the holders get the timeout of one more request. Then the check fails, and after 30 cycles the change does, with the name of the flag.

**Failed attempts.** At first, the origin's footer decided if no holder had answered within 3 s, so a low `--upload-limit` brought the loss back. With the verification, but no limit on the holders' time, a footer of 100 kB at 2 kB/s kept the change pending for over two minutes.

**Cost.** A worker uploads about 64 KiB for each replaced Parquet or ZIP chunk. If the holders fail, or need over 3 s plus 1 s for each 10 MB of the chunk, the leader reads the whole object, eight at a time, and again in each repeated check. A chunk without a responsive holder needs `--allow-shrink` if its object is overwritten, or arrives at under an eighth of 1 MB/s. With 1 MB/s for each read, an independent tester (a model) saw a valid import of eight chunks fail on an origin of 1.5 MB/s (`TestVerificationOutlastsItsShareOfASlowOrigin`). It still failed there in one of four runs, with its remedy, because the workers' repairs took most of that origin. A timeout only for stalls would let a trickling origin hold the change without limit. A dry run still trusts the origin, so it can pass a correction that then fails.

**Tests.** `TestOverwrittenObjectOfEqualSizeDoesNotLetACorrectionLoseRows`, `TestOverwrittenObjectDoesNotLetACorrectionLoseRowsIfItsHoldersAreSlow`, `TestOverwrittenObjectDoesNotLetACorrectionLoseRowsWithoutAHolder`, `TestReplacedRowsAreCountedInAnIntactObjectIfItsHoldersAreSlow`, `TestFooterInTheOriginCountsOnlyIfItHasThePublishedBytes`, `TestVerificationOfATricklingObjectTimesOut`.

**Open.** `TestDryRunRefusesACorrectionThatLosesTheRowsOfAnOverwrittenObject` is expected to fail. The submission loses no row, and a dry run that verified the footer would depend on the workers' upload limits or read the whole object.
