# A worker that woke with another address never returned

**Found by** an independent tester (a model) of users' journeys.

**Symptom.** It reported to the schedulers, but advertised its former address.

**Cause.** The address was guessed once, at the start.

**Fix.** While its address fails, a worker without `--advertise-address` guesses again at each heartbeat, and registers a new result.

**Cost.** One lookup of a scheduler's name each heartbeat on a relayed worker.

**Tests.** `TestUnreachableWorkerGuessesItsAddressAgain`.
