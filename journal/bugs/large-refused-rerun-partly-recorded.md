# The refused rerun of a large import was partly recorded

**Found by** an independent tester (a model) of the order of reruns.

**Symptom.** The refused rerun of 60,000 chunks reached `--timeout`, and printed only the refusal. Its retry on another machine replaced a correction of the last chunk.

**Cause.** The client recorded 1,000 beginnings in each commit, in manifest order, and ignored errors.

**Fix.** It first submits the refused changes of the first refused batch, which dates the whole manifest in one commit. The error reports a failed recording.

**Cost.** One more commit. A change whose refusal ends between the two calls is committed, and the error counts it. A changed manifest on another machine still needs the complete recording.

**Test.** `TestRefusedRerunSubmitsItsRefusedChangesBeforeItRecordsEachChunk`.
