# A correction of the only chunk changed the dataset's format

**Found by** an independent tester (a model) of the clients.

**Symptom.** After one `--format opaque`, an HTML page was published without a warning.

**Cause.** The dataset looked empty between the change's removal and its addition.

**Fix.** A change of a dataset with visible bytes keeps its format, unless that is opaque, as after a mistaken first chunk.

**Cost.** Another format needs `dataset set --format`.

**Tests.** `TestCorrectionOfTheOnlyChunkChangesOnlyAnOpaqueFormat`.
