# `--expect` refilled deleted keys

**Found by** an independent tester (a model), in the code.

**Symptom.** A manifest with a correction of version V also brought back a chunk that had been deleted before V was published.

**Cause.** The snapshot of V became the base of every key of the request.

**Fix.** It is the base of V's keys alone.

**Cost.** A chunk that grows into deleted keys needs `--after` or `--based-on` too.

**Tests.** `TestExpectedVersionPermitsOnlyItsOwnKeys`.
