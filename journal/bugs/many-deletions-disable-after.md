# Many deletions of other keys disabled `--after`

**Found by** an independent tester (a model) of the clients.

**Symptom.** After 18,000 separate deletions, a periodic import with `--after ID --skip-conflicts` skipped every new chunk.

**Cause.** Above their limit, neighboring deleted ranges merge and lose their change IDs. The range that holds the next appends was among the first, because it starts at the end of the written keys.

**Fix.** Command version 5 keeps 1,048,576 ranges, and merges those with keys above the written ones last. Beyond that limit, refilling an old gap can still need a base, which loses nothing.

**Test.** `TestMergeOfDeletedRangesKeepsTheChangeAboveTheWrittenKeys`.
