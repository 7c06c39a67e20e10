# The dry run of a first import accepted mixed schemas

**Found by** an independent tester (a model) of the clients.

**Symptom.** The dry run exited 0 for Parquet files that differed in a type, and the import then applied in part.

**Cause.** `CheckChunks` compared a file only with the catalog's chunks.

**Fix.** Each file that replaces nothing is compared with its predecessor in the request, by the hashes that their checks have computed. If those differ, it must match the next chunk of the catalog, as at its submission. Each request of the client repeats the last file of the previous one.

A first fix compared only the files without a reference in the catalog. In a gap between two schemas, each file could still match either.

**Cost.** While its predecessor is pending, a submitted file may also match the distant chunk before the gap. The dry run refuses it, because that depends on timing.

**Tests.** `TestDryRunComparesTheFilesOfAFirstImport`, `TestDryRunComparesTheFilesInAGapBetweenTwoSchemas`.
