# Two bad inputs exhausted the command's own machine

**Found by** an independent tester (a model) of the guards and limits.

**Symptom.** `chunk put` wrote the 100 GB of a zstd file of 3 MB to a temporary file, although its first line was invalid. A CSV line of 100 million commas ended `chunk import`.

**Cause.** Rows were validated only after the whole decompression. A manifest's record had no size limit, and the CSV reader takes about 100 bytes for each cell.

**Fix.** Rows are validated while they are decompressed, and a patch's base is decompressed only up to its known size. A record is limited to 1 MiB, also if quoted line breaks spread it over short lines.

**Cost.** Compressed rows are validated twice.

**Tests.** `TestDecompressionStopsAtTheFirstInvalidLine`, `TestLongRecordIsRefusedBeforeItIsParsed`, `FuzzReadTakesLinearMemory`.
