# A short refusal by the origin failed valid changes

**Found by** an independent tester (a model) of the assumptions about S3.

**Symptom.** Five seconds of a proxy's 404, or of 403 from a bucket without visible chunks, failed 20 of 20 changes.

**Cause.** Workers' 404s counted like wrong hashes, and the leader trusted three checks in two cycles.

**Fix.** Workers fail a change only by wrong bytes; in every release, the message of a refusal starts with `GET `. The leader fails it once every check for 30 cycles was refused while another object was readable. `NoSuchKey`, a file origin's 404 and a wrong size need no such control unless the host has two other visible objects.

**Cost.** A mistyped URL fails after about 35 s instead of 3 s. After an ambiguous refusal on a host without any readable object, the change waits, with the error as its reason, until the object is stored or the change is cancelled.

**Tests.** `TestOnlyAnUnbrokenSeriesOfRefusalsFailsAChange`, `TestRefusalWithoutAReadableObjectFailsNoChange`, `TestOutageOfTheOriginFailsNoChangeAndBlamesNoWorker`.
