# A put with an expectation could not repair its object

**Found by** an independent tester (a model) of the clients.

**Symptom.** Its rerun was refused, because its own version was not the expected one.

**Cause.** A repair uploads to a new URL, so it did not look like a rerun.

**Fix.** A change that only stores the current chunks again is exempt from its expectation.

**Cost.** None.

**Tests.** `TestRerunOfAPutWithAnExpectationRepairsItsObject`.
