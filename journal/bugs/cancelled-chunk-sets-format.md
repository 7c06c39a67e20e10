# A cancelled first chunk made a valid import opaque

- **Found by:** an independent tester (a model) of the change rules.
- **Symptom:** `.jsonl` objects, imported while a mistaken opaque chunk was pending, became visible as opaque.
- **Cause:** they inherited a format that no visible chunk had, and that has no checks.
- **Fix:** nothing inherits the opaque format of a pending first chunk. A contradicting extension is refused, and other objects are detected. An abort derives the format from the remaining chunks.
- **Cost:** such an import needs a stated format until the first chunk is visible or cancelled.
- **Tests:** `TestPendingOpaqueChunkExemptsNoOtherFromItsChecks`.
