# A correction or move waited for ever for the object that it replaces

**Found by** an independent tester (a model) of publishing.

**Symptom.** With the server of the former objects gone, both were pending after 900 cycles.

**Cause.** A reference that gave no answer was retried without a deadline, and a move compared schemas although its bytes were equal.

**Fix.** A move of equal bytes has no guards. A reference that stays unreadable for 30 cycles, while the added object is readable, fails the change with the name of the flag.

**Regression.** Another tester overwrote an object and imported it again, which then failed, because the replaced chunk's URL had the new bytes. Such a chunk is now compared by its size in bytes and its stored schema hash. If that hash is unknown or differs, the change needs `--allow-schema-change`.

**Cost.** Other bytes for a Parquet or ZIP chunk whose object is lost need `--allow-shrink`. A longer outage of only the former objects' host fails such a correction.

**Tests.** `TestUnreadableReplacedObjectDelaysNoChangeForEver`, `TestImportCannotTruncateATable`, `TestParquetCorrectionAtTheSameURLKeepsItsGuards`.
