# Each restore doubled the workers' pause

**Found by** an independent tester (a model) of the inherited list of known faults.

**Symptom.** The sixth consecutive restore took 121 s. Each now takes 11 s.

**Cause.** A worker took the end of its session for a second process with its name.

**Fix.** A higher epoch resets that backoff.

**Cost.** None.

**Tests.** `TestRepeatedRestoresDoNotLengthenThePause`.
