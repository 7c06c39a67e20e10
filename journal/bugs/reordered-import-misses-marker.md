# A reordered import missed its marker

**Found by** an independent tester (a model) of the clients.

**Symptom.** A program repeated a failed import with its chunks in another order, and replaced a correction.

**Cause.** The marker's name hashed the chunks in the caller's order.

**Fix.** They are sorted. A manifest with other records needed [another fix](changed-manifest-misses-marker.md).

**Tests.** `TestReorderedChunksFindTheirMarker`.
