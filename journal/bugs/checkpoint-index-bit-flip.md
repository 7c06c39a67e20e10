# One flipped bit in meta.json lost an acknowledged change

**Found by** an independent tester (a model) of the schedulers.

**Symptom.** A checkpoint's index changed from 177 to 377, and the replay skipped the entries between.

**Cause.** The library's checksum covers only `state.bin`.

**Fix.** A start compares the position with the directory's name, the size with the file, and the members with its own. After that the store answers from memory, and deletes old checkpoints itself: the library would keep the one with the highest, damaged index.

**Cost.** A start reads the checkpoint once more.

**Tests.** `TestFlippedBitIsDetectedOrHarmless`.
