# A replacement advised an `--after` that does not cover its range

**Found by** an independent tester (a model) of the fixes to the clients.

**Symptom.** After `import --replace` with a base that preceded another deletion of empty keys in its range, the CLI advised `--after ID`. A periodic import with that and `--skip-conflicts` skipped every new chunk, and exited 0.

**Cause.** `NeedsBase` considered the keys that kept an unseen stamp only for a change without additions.

**Fix.** It considers them for every change, and the CLI then advises the snapshot of a read.

**Test.** `TestReplacementThatKeepsANewerStampNeedsABase`.
