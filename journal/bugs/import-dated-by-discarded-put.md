# An import had the date of a discarded put

**Found by** a developer (a model), while checking an earlier fix.

**Symptom.** A put was abandoned, another put of its range stalled, and a backup was restored in place. After an import of the first put's bytes, the stalled put replaced them.

**Cause.** The imported version was dated by the discarded beginning of any upload of its bytes.

**Fix.** Such a version stores the first beginning of its own import.

**Cost.** One tombstone for each such version.

**Tests.** `TestImportDoesNotHaveTheBeginningOfADiscardedPut`.
