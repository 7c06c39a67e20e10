# A publisher read any object in the origin

**Found by** two independent testers (models), of the guards and of the clients.

**Symptom.** A publisher of one dataset imported another's object, knowing only its URL, and read it from a gateway or by `GetChunkURL`.

**Cause.** Knowledge of the hash counted as proof of access. A failed change's error states the size and the hash, and a patch makes a version visible without its object.

**Fix.** A publisher may name only URLs in `ORIGIN/DATASET/`, for its own datasets: the rule that the file origin already had for reads. `GetChunkURL` applies it to objects that nobody has verified. Hiding the hash in errors was rejected: a volunteer's worker sees it, and small contents can be guessed.

**Cost.** A pipeline that imports from another layout needs a further `--origin`, or `--dataset '*'`.

**Test.** `TestPublisherNamesOnlyObjectsOfItsDatasets`.
