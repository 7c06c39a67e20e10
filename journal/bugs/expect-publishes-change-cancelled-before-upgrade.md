# `--expect` published a correction that was cancelled before the upgrade

**Found by** an independent tester (a model) of publishing.

**Symptom.** A correction was cancelled on v0.3.0. After the upgrade, its retry with `--expect` published it.

**Cause.** The conversion keeps such a cancellation only as a hash, which any nonzero base skipped. The base of `--expect` is the snapshot that published the version, and so precedes the cancellation.

**Fix.** Only a stated base or a revert skips those hashes.

**Cost.** Returning to bytes that were removed before the upgrade needs `--based-on`, also with `--expect`.

**Tests.** `TestFrozenHashRefusesTheSameBytesWithoutABase`.
