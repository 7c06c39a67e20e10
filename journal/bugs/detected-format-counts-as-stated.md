# Detected formats bypassed the format guard

**Found by** an independent tester (a model) of publishing.

**Symptom.** The output of `chunk manifest` replaced JSON Lines by a gzip file. A put whose dataset was created again during the upload added JSON Lines to a Parquet dataset.

**Cause.** Any format in a request counted as stated, also one that a tool had detected or taken from the former dataset.

**Fix.** Only `--format` states a format, and `chunk import` has that flag now. In a dataset without a format, the detected formats of one change must agree. A move or repair is exempt, because its format is visible already.

**Cost.** A manifest that names another format than the dataset's needs the flag, and one import for each format.

**Tests.** `TestFormatOfAManifestIsNotStated`, `TestPutStatesOnlyTheFormatOfItsCaller`, `TestDetectedFormatsOfNewChunksMustAgree`.
