# A reordered import missed its marker

**Found by** an independent tester (a model) of the clients.

**Symptom.** A program repeated a failed import with its chunks in another order, and replaced a correction.

**Cause.** The marker's name hashed the chunks in the caller's order.

**Fix.** They are sorted. A manifest with other records is still a new command, and [finds no marker](bug-stalled-put-overwrites-correction.md); a marker for each chunk was not tried.

**Tests.** `TestReorderedChunksFindTheirMarker`.
