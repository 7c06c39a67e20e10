# An outage of the origin showed as faulty workers

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After 75 s without the origin, `status` called 8 of 8 workers faulty.

**Cause.** Every penalty was shown as a fault.

**Fix.** A failure at the origin is shown only once another worker has completed a download from it, and never if 12 workers, or most, had failed by then. `status` and `ChunkschedOriginFailing` name the origin instead. The penalties are unchanged.

**Cost.** Twelve workers behind firewalls can look like an outage, until any other completes a download.

**Tests.** `TestOutageOfTheOriginFailsNoChangeAndBlamesNoWorker`.
