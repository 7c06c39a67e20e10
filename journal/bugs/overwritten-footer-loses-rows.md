# An overwritten Parquet object let a correction lose rows

**Found by** an independent tester (a model) of the fixes to the checks.

**Symptom.** An object of 1,000 rows was overwritten by one of equal size and schema with 10. A put of that file became visible without `--allow-shrink`.

**Cause.** The leader took the replaced rows from the origin's footer, which no stored hash verifies.

**Fix.** The check of a pending version reads that footer from a worker's copy first, with its proof.

**Cost.** A worker uploads about 64 KiB for each replaced Parquet or ZIP chunk, and slow holders delay its check by 3 s. A dry run still trusts the origin.

**Not fixed.** If no holder delivers the footer within 3 s, the origin's footer decides. Verifying it would take a read of the whole object in each such correction.

**Tests.** `TestOverwrittenObjectOfEqualSizeDoesNotLetACorrectionLoseRows`; `TestOverwrittenObjectDoesNotLetACorrectionLoseRowsIfItsHoldersAreSlow`, an expected failure.
