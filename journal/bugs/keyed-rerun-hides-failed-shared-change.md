# The rerun of a keyed import hid the failure of a shared change

**Found by** an independent tester (a model) of the clients, by reading the code.

**Symptom.** An import shared its chunks with a pending change, which then failed or was cancelled. Its rerun with the same key exited 0 without `--wait`.

**Cause.** Only `--wait` read the shared changes.

**Fix.** Every submitting command checks their outcomes.

**Cost.** One call for each shared change.

**Tests.** `TestKeyedRerunFailsAfterASharedChangeWasCancelled`.
