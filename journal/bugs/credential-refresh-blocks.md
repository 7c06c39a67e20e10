# A silent credential service blocked every signature

**Found by** an independent tester (a model) of the assumptions about S3, by reading.

**Symptom.** Against a loopback mock that stops answering, presigning ignored its timeout. It runs inside each worker's stream.

**Cause.** minio-go's retrieval takes no context, and holds a mutex.

**Fix.** One shared retrieval runs in the background. A caller waits until its context ends, or for 20 ms while the last keys are still valid, and then uses those.

**Cost.** A goroutine for each signature; not measured.

**Tests.** `TestSilentCredentialServiceDoesNotOutlastTheContext`, `TestValidKeysBridgeAnOutageOfTheCredentialService`.
