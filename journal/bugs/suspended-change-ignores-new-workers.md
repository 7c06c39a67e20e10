# A suspended change ignored workers that had just joined

**Found by** the simulator's random clusters, with seed 3106.

**Symptom.** A change stayed suspended for three retentions beside three empty workers.

**Cause.** It was suspended for lack of space between their registration and their first inventory. More space ends the backoff, but the space at the suspension already included theirs. The same held for a worker that was silent then, and returned.

**Fix.** The backoff also ends when the capacity of the usable workers exceeds that at the suspension.

**Cost.** The return of a worker can restart a change that still does not fit, once for each suspension.

**Tests.** Seed 3106 in `TestSeedsThatFoundFaults`.
