# One truncated part of a repartition passed the size check

**Found by** an independent tester (a model) of the clients.

**Symptom.** A repartition with shifted boundaries was accepted with an object of 1 of 100 rows.

**Cause.** Only the sum of the parts was compared.

**Fix.** Uneven rows move bytes between parts, whereas a truncation removes them from the sum. A part is refused if it has under half its share by keys, and the sum has lost more bytes than the part has. A cut that leaves more has the same sizes as a correction that removes some rows, like a cut in the second half of one file.

**Cost.** An uneven repartition that also compresses better may need `--allow-shrink`.

**Tests.** `TestReplacementFindsLostKeysAndBytes`.
