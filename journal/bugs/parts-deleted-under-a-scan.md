# A chunk's only copy was deleted under a scan

**Found by** an independent tester (a model) of the placement's fixes.

**Symptom.** Retired parts served a chunk whose whole copies were down, and the chunk was deleted. A scan with `snapshot=N` that began within the retention was aborted at its end.

**Cause.** The leader compared the gateways' oldest readable snapshot with the commit of the join, not with the chunk's replacement.

**Fix.** The leader remembers that replacement for each part that is needed after it. A new leader uses the start of the history for the expired parts that it finds.

**Failed attempt.** Using the start of the history for every part without a parent needs no memory, but also delays the parts of healthy chunks.

**Test.** `TestOnlyPartsOutlastAQueryOfTheirExpiredChunk`.
