# Brief overload sent reads to a worker without proofs

- **Found by:** an independent tester (a model) of the read path.
- **Symptom:** Beside two upgraded holders at their query capacity, a worker of b376605 forged 241 to 265 of 300 answers.
- **Cause:** One failure of each proven holder, even a 429, admitted the unproven one.
- **Fix:** A live proven holder is retried for the whole retry period first. While one is overloaded, the read fails rather than use an unproven one.
- **Cost:** During that upgrade, such reads are slower, or refused.
- **Test:** `TestUnprovenReplicaWaitsForTheRetriesOfProvenOnes`.
