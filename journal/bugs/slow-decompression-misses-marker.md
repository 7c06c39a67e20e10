# A large compressed file had no marker

**Found by** a review of the code (by a model).

**Symptom.** A put that ended more than 500 ms before its decompression left no marker, so its rerun could undo a correction.

**Cause.** Since c7ee254, the marker's name needed the hash of the decompressed bytes.

**Fix.** A first marker has the hash of the compressed bytes. The earliest time of the two counts. A put that ends before even that hash still has none.

**Cost.** One more hash of a compressed file. A recompressed rerun leaves one marker file behind.

**Test.** `TestCompressedFileHasAMarkerBeforeItsDecompressionEnds`.
