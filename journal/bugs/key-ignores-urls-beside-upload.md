# One upload in an import made its key ignore all URLs

**Found by** an independent tester (a model) of the clients.

**Symptom.** A move with the same key exited 0, and was not applied.

**Cause.** The request's hash omitted every URL if one was an upload's.

**Fix.** It omits only the names of uploads.

**Cost.** None.

**Tests.** `TestKeyOfAnImportWithOneUploadRefusesOtherURLs`.
