# `%2B` in a URL was requested as `+`

**Found by** an independent tester (a model) of the clients.

**Symptom.** A valid import failed on a server that, like S3, reads `+` as a space.

**Cause.** The path was decoded and encoded again.

**Fix.** Each submitted escape is kept, also below a moved prefix.

**Cost.** None.

**Tests.** `TestResolvedURLKeepsTheSubmittedEscapes`.
