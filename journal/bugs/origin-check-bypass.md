# A publisher made workers fetch any URL

**Found by** two independent testers (models), of the guards and of the schedulers.

**Symptom.** A change above 256 KiB with both `add` and `revert_change` was accepted with URLs outside `--origin`. Workers requested them, and a gateway served the bytes.

**Cause.** The API checked no URL of a revert, and staging dropped `revert_change`, which left an ordinary change. The scheduler then refused to resolve the URL, but the worker fell back on the submitted one.

**Fix.** The API checks every URL of every request. A worker requests only a URL that a scheduler has resolved, and forgets it once a scheduler refuses it.

**Cost.** A download whose order had no resolved URL waits until any one scheduler answers, as it always did with S3.

**Tests.** `TestURLsOfAStagedRevertAreChecked`, `TestWorkerRequestsOnlyResolvedURLs`.
