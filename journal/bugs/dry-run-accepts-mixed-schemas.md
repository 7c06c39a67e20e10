# The dry run of a first import accepted mixed schemas

**Found by** an independent tester (a model) of the clients.

**Symptom.** The dry run exited 0 for Parquet files that differed in a type, and the import then applied in part.

**Cause.** `CheckChunks` compared a file only with the catalog's chunks.

**Fix.** Files without a reference in the catalog are compared with the first of them, by the hashes that their checks have computed. Each request of the client repeats the last file of the previous one.

**Open.** In a gap between two schemas, each file is compared only with the catalog's chunks, and may match either. The submission compares adjoining files with each other, so the import still applies in part.

**Tests.** `TestDryRunComparesTheFilesOfAFirstImport`. `TestDryRunComparesTheFilesInAGapBetweenTwoSchemas` is expected to fail.
