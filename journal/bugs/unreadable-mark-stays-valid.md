# An unreadable mark survived a start on an empty disk

**Found by** a developer (a model), from the code. It was reproduced only in a unit test.

**Symptom.** A mark that could not be read at such a start was not invalidated, so it could later prove the former disk intact.

**Cause.** `listPaths` took a read error for the mark of another directory.

**Fix.** Such a file is removed.

**Cost.** It may be the mark of another scheduler of the machine, which writes it again at its next update.

**Test.** `TestEmptyDiskInvalidatesAnUnreadableMark`.
