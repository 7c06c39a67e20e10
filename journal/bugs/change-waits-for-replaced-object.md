# A correction or move waited for ever for the object that it replaces

**Found by** an independent tester (a model) of publishing.

**Symptom.** With the server of the former objects gone, both were pending after 900 cycles.

**Cause.** A reference that gave no answer was retried without a deadline, and a move compared schemas although its bytes were equal.

**Fix.** A move of equal bytes has no guards. A reference that stays unreadable for 30 cycles, while the added object is readable, fails the change with the name of the flag.

**Cost.** Other bytes for a Parquet or ZIP chunk whose object is lost need `--allow-shrink`. A longer outage of only the former objects' host fails such a correction.

**Tests.** `TestUnreadableReplacedObjectDelaysNoChangeForEver`, `TestImportCannotTruncateATable`.
